# HANG-96: a rate-limited read of a trashed volume's snapshot failed

- **Found by** an independent test of the fix of [HANG-84](bug-hang-84-read-without-grant.md), run by a model.
- **How it showed.** A read of 8 MiB at a limit of 1 MiB/s got `EIO`.
- **Cause.** That fix took a read that waited for the rate limit for one that the servers deny.
- **Fix.** Only admitted work counts as stalled.
- **Test.** `test_rate_limit_fails_no_read_of_a_trashed_volumes_snapshot`.
- **Cost.** None.
