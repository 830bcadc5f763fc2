# DATA-228: a deleted snapshot returned with later content

- **Found by** a model's reading of the limit in [DATA-23](bug-data-23-deleted-snapshot.md), and then reproduced.
- **Symptom.** After 500 further deletions and a recovery from an outdated archive, a deleted snapshot was `ready` and read later writes.
- **Cause.** A disk saved only the latest 2 KiB of deletions. The recovery also asked only the servers that ran during the command.
- **Fix.** Each disk logs every tombstone and layer map before it collects their data. After the recovery, the leader reads each server's log when it
  reports, and repeats the deletions between the archive's revision and the recovery's. `volume accept` waits for the running reads.
- **Options.**
  - A larger list in the disk's record: that record is written with every commit, and any bound is exceeded by one nightly rotation.
  - Detecting folded blocks by their versions: a rollback or a deleted volume leaves no block to look at.
  - Distrusting every snapshot once the list has overflowed: that gives up the intact ones when they are needed most.
  - One copy of the present table per disk: a server would overwrite it with the recovered table before the leader has read it. So a segment from before a
    recovery is kept, and only those of one history replace each other.
- **Accepted volumes** may have new data, so a late server's log never deletes or hides one. It deletes only snapshots from before the recovery. A later snapshot
  includes the lost layers, and a lost rollback would appear to have deleted it; its top layer tells it apart.
- **Cost.** A batch of deletions appends one block to each disk. A segment is rewritten when it has doubled. A full disk deletes without logging, and catches up later.
- **Limits.** The logs need a finalized upgrade to 0.3.1. A deleted volume that is accepted before any server with its data has returned stays, and reads as zeros.
- **Tests.** `test_deletions_outlast_any_number_of_later_ones`, and `LostDeletionsSpareWhatWasWrittenAfterAcceptance` of `OutdatedRecoveryTest`.
