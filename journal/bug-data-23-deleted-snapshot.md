# DATA-23: a deleted snapshot returned wrong data

- **Found by:** An independent test of snapshots, run by a model.
- **Symptom:** A snapshot that was being deleted read as zeros. After `recover --confirm-data-loss`, a deleted snapshot
  was `ready` and returned later data.
- **Cause:** Digests omit layers, so a replica that lacked a snapshot's blocks compared equal to one that had folded
  them, and did not learn of the deletion. The recovery took the layer maps from the archive alone.
- **Fix:** A digest reply carries the source's last revision that deleted anything, and counts only once the receiver
  has that revision. Servers offer the deletions of their last 4,096 revisions with their archives, and the recovery
  repeats those of snapshots and volumes that its archive lacks.
- **After a restart:** Servers had the deletions only in memory. Each disk now saves the latest 2 KiB of them, about 200,
  before it deletes their data.
- **Clones:** The deletion of a clone's origin shows that the clone was flattened, so the recovery repeats that too.
- **Tests:** `merge_folded_and_incomplete_copies`, `test_deletions_outlast_their_archives_and_a_restart_of_every_server`,
  and `SnapshotThatServerHasFoldedStaysDeleted`, `VolumeThatServerHasDeletedStaysDeleted` and
  `CloneOfDeletedSnapshotWasFlattened` of `StateRecoveryTest`. In the original script for the zeros, the deletion is now
  refused, because two of three servers are cut off from the monitor.
- **Cost:** A comparison is repeated 250 ms later if it overlaps a deletion. A deletion writes each disk's record.
- **Limit:** Disks save no deletions before an upgrade is finalized. A confirmed recovery brings a snapshot or volume back
  with other content if its deletion is on no disk, in no running server and in no surviving archive.
