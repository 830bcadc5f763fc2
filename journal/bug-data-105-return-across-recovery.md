# DATA-105: a client returned to an epoch from before a recovery

- **Found by:** `test_volume_of_a_wiped_etcd_reaches_no_recovered_volume`, in one run of three.
- **Symptom:** A volume that was created in a wiped etcd ([DATA-65](bug-data-65-volume-in-wiped-etcd.md)) still completed a read after
  `cluster recover`, which had deleted it.
- **Cause:** Since servers resume without the monitors, they serve their old epoch until they register in the recovered state, here for 250 ms.
  The gateway had the recovered epoch from the monitors. Two servers lacked it, so the gateway returned to theirs, which belonged to the other
  history and had no tombstone for its volume.
- **Fix:** A client never returns to an epoch if a recovery lies between the two.
- **Cost:** If the monitors fail right after a recovery, a client that has its epoch waits until a server has it too.
- **Second route:** A gateway that restarted without monitors asked the same servers for its first map, and so reached that epoch without a return.
  The saved addresses now have the founding and an epoch from after the last recovery that the gateway saw, and the successor refuses any other map.
- **Wrong guess:** The predecessor's epoch seemed to be all that a successor needs. But the predecessor may have crashed before it saw the recovery, and epochs
  of two clusters cannot be compared at all. Servers now fence the attachments of a second cluster themselves: [DATA-130](bug-data-130-second-cluster.md).
- **Tests:** The test above reaches this order only by chance. `write_in_epoch_before_recovery` has both routes, with the mutations `r2_return_across_recovery`
  and `r14_take_map_from_before_recovery`. `write_deleted_volume_of_second_cluster` has the original volume.
