# HANG-60: a read without a quorum stalled both sides of a migration

- **Found by** an independent test of the fix of [HANG-46](bug-hang-46-slow-read-in-migration.md), run by a model. No release had the bug.
- **How it showed.** One replica of a chunk was dead, and a second ran with an erased disk or a damaged block. While a read
  waited for that chunk, reads of healthy chunks took up to 19 s.
- **Cause.** The read counted as slow, and so got ever longer timeouts, because two of its servers answered.
- **Fix.** It counts as slow only while a responsive server of its chunks has a late request. That is checked every 300 ms.
- **Test.** `test_read_that_waits_for_an_erased_replica_does_not_stall_the_other_side`.
- **Limit.** The late request may be another volume's, so a second fault that slows the same servers extends the wait.
