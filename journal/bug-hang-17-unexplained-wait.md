# HANG-17: long waits with a quorum up

Found by the fault harness and the simulator, before release 0.1.0. Unexplained, and seen only with programs of 0.1.0, which are now refused.

| Symptom | State |
|---|---|
| One write of harness seed 105 completed 19 s after all faults had ended ([fault-harness.md](fault-harness.md)). | The cause is unknown. The client and the harness's faults have changed since, so that seed runs another schedule, and no test shows the wait. In 12 rounds under load and during a migration, four of six servers were killed and restarted, one with an outdated disk. The last request ended at most 2.0 s after the restart, and in 11 rounds within 0.5 s. One more run of seed 105, with the harness and programs of 0.1.0 on a loaded machine, had reads that ended up to 16 s after the last fault, while a server refilled two formatted disks. They ended one chunk at a time, 1 to 1.6 s apart. That suggests merges that were paced although a guest waited for them, which the present server does not do, but no control run confirmed it. |
| A disk at 1 MiB/s gave waits of 18 s ([repair.md](repair.md)). | One burst of 16 MiB reached the disk before it counted as slow. With the present client, eight writers of 1 MiB and four of 4 KiB, the longest request took 0.5 s while the other two replicas ran. With one of them killed a second later it took 28 s: the only quorum then includes the slow disk and its queue, which the no-stall bound excludes. One run each. |
| A flipped bit in both labels makes a disk foreign. | Fixed. If neither label passes its checksum, one flipped bit per superblock is corrected, provided that both of its checksums then agree. That adds 8,192 trial decodes to each look at a blank or foreign disk. With more damage the disk is still refused and left unchanged, because nothing shows whose it is. The tests are `CorrectsOneFlippedBitInBothLabelsAndRefusesTwo` and `test_disks_with_a_flipped_bit_in_both_labels_keep_their_data`. |
