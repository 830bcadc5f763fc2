# HANG-42: monitors of release 0.1.0 do not rebuild an upgraded server's lost disk

- **Found by:** A test of going back from an upgrade, run by a model.
- **Symptom:** After the monitors went back to 0.1.0, partitions stayed degraded, and status named no cause.
- **Cause:** An upgraded server gives a disk up only on the monitors' order, which 0.1.0 does not send.
- **Fix, in part:** The server reports the disk and the remedy as a problem, which monitors of 0.1.0 show. The rebuild
  starts when the monitors are upgraded again.
- **Open:** The disk is not rebuilt before that. The server could release it on `may_hold_last_copy` of 0.1.0, but that
  guard erased needed copies ([DATA-7](bug-data-7-last-copy-guard.md), [DATA-41](bug-data-41-late-guard.md)).
- **Tried:** The server released the disk itself after 30 s without a stalled partition. That lost data
  ([DATA-69](bug-data-69-late-disk-released.md)), and was undone.
- **Test:** `test_lost_disk_of_an_upgraded_server_is_named_by_previous_monitors`.
