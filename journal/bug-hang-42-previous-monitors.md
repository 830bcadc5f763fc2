# HANG-42: monitors of release 0.1.0 do not rebuild an upgraded server's lost disk

- **Found by:** A test of going back from an upgrade, run by a model.
- **Symptom:** After the monitors went back to 0.1.0, partitions stayed degraded, and status named no cause.
- **Cause:** An upgraded server gives a disk up only on the monitors' order, which 0.1.0 does not send.
- **Fix:** Under such monitors the server releases the disk itself (`FallbackDiskPolicy`), once their status has shown no
  stalled partition for 30 s in one epoch, and if it has room. Both other replicas of each partition then exist, and the
  refill merges from both. It does not use `may_hold_last_copy` of 0.1.0, which erased needed copies
  ([DATA-7](bug-data-7-last-copy-guard.md), [DATA-41](bug-data-41-late-guard.md)).
- **Cost:** One status request per heartbeat meanwhile. As in 0.1.0, a disk that is over 30 s late is refilled. With a
  stalled partition, or without room, the server names the problem and waits for upgraded monitors.
- **Tests:** `test_lost_disk_is_rebuilt_under_previous_monitors` and
  `test_lost_disk_of_an_upgraded_server_is_named_by_previous_monitors`.
