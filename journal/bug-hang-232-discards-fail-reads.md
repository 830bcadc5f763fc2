# HANG-232: discards on a full cluster make reads fail (open)

- **Found by.** An independent test of the system's limits, run by a model.
- **Symptom.** An image fills the smallest of three disks to 90%, and 27 clones each discard every second block. Discards of whole blocks then fail with
  `ENOSPC`. After a detach and an attach, so do 107 of 107 reads of unchanged blocks of the last clone, with all servers up. With equal disks it showed in 2 of
  7 runs. With snapshots in place of clones, reads worked again once space was freed.
- **Cause, by reading.** A discard of a shared block stores an index entry, and at 96.5% a disk refuses entries that need a new index page. The replicas refuse
  different discards, so the next attachment must merge and seal the chunk. `src/storage/operations/chunk_writer.cc` gives that merge no more room than the
  discards had, and the client fails the read.
- **Fix.** None has been tried.
- **Test.** `test_clone_serves_reads_after_its_discards_have_filled_the_cluster` in `tests/known_bugs/test_discard_bugs.py`.
