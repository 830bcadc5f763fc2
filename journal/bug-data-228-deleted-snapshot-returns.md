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
- **Accepted volumes** in use may have new data, so a late server's log never deletes or hides one. It deletes only snapshots from before the recovery. A later snapshot
  includes the lost layers, and a lost rollback would appear to have deleted it; its top layer tells it apart.
- **Cost.** A batch of deletions appends one block to each disk. A segment is rewritten when it has doubled. A full disk deletes without logging, and catches up later.
- **Wrong at first.** A second independent test, run by a model, accepted a clone before the replicas returned. Its origin snapshot, deleted after a flatten, then stayed
  and read later writes. Such a snapshot is now hidden, as by `snapshot delete --defer` (`test_deleted_snapshot_of_an_accepted_clone_does_not_return`).
- **Limits.** The logs need a finalized upgrade to 0.3.1.
- **Accepted, but not used yet.** `volume accept` sets `is_unchanged_since_acceptance`, and the volume's next command or a recovery clears it. Until then the volume has no new data,
  so a late log deletes it, hides it or ends its use of a deleted origin, as for an unverified one. The release of a clone keeps its origin's flag.
  - Inferring it from `generation == min_next_generation` needs no field, but `accept-loss` restores that equality after a guest has written.
  - Clearing it only in an attach would delete a snapshot that was taken after the acceptance.
- **Open,** if a command, such as a resize, changes the volume before any server with the deletion has returned (`tests/known_bugs/test_outdated_recovery_bugs.py`).
  - A deleted volume stays, and reads as zeros. Deleting it could destroy new data.
  - A clone whose flatten was lost keeps its origin, and reads the origin's later writes where it has no block. Detaching it would be exact for that clone. But the log
    does not say whether it was flattened or deleted, or was created after the recovery, and in those cases a running guest would lose the blocks that it reads from the origin.
- **Tests.** `test_deletions_outlast_any_number_of_later_ones`, the two `accepted_early` tests of `test_rewound_state.py`, and `LostDeletionsSpareWhatWasWrittenAfterAcceptance` of `OutdatedRecoveryTest`.
