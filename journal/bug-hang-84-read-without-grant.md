# HANG-84: a read hung after the forced detach of its snapshot

- **Found by** an independent test of snapshots, run by a model. No release had the bug.
- **How it showed.** After `volume detach VOLUME@SNAPSHOT --force`, a read on the restricted gateway never ended. That gateway
  could then neither attach nor detach the snapshot, because both waited for the read.
- **Cause.** Servers deny a read without a grant, and the client retries it, since a new grant may not have reached them yet.
- **Fix.** If the monitors refuse the snapshot in two polls, and no pending operation completes between them, the attachment
  is fenced.
- **Test.** `test_read_fails_after_the_forced_detach_of_its_snapshot`.
- **Cost.** The monitors also refuse the snapshot of a trashed volume. If all reads of such a snapshot stall for 2 to 4 s, they
  fail, and it must be attached again after the restore.
