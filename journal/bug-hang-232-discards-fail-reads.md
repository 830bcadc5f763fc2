# HANG-232: discards on a full cluster made reads fail

- **Found by** an independent test of the system's limits, run by a model.
- **Symptom.** An image filled the smallest of three disks to 90%, and 27 clones each discarded every second block, until discards failed with
  `ENOSPC`. After a detach and an attach, so did 107 of 107 reads of unchanged blocks of the last clone, with all servers up.
- **Cause.** A discard of a shared block stores an index entry, and at 96.5% a disk refused entries that need a new index page. The replicas refused
  different discards, so the next attachment had to merge and seal the chunk. That merge had no more room than the discards.
- **Fix.** Discards stop at 96%, a replica's catch-up at 96.3%, and the pages of merges at 97%. That is room for the entries of scattered discards over twice the disk's size.
- **Tests.** `test_clone_serves_reads_after_its_discards_have_filled_the_cluster`, `DiscardsLeaveIndexPagesForCatchUpAndSeals`.
