# DATA-120: a deleted origin returned from a recovery with other content

- **Found by:** An independent test of [hidden origins](hidden-origins.md), run by a model, before their release.
- **Symptom:** A volume with a clone was deleted, and the cluster was recovered from an archive that lacked the deletion. The volume
  returned under its name, although the servers had freed every block that the clone did not read. No finding named it. With the clone
  flattened first, it stayed deleted.
- **Cause:** The recovery [repeats deletions](bug-data-23-deleted-snapshot.md) from the tombstones and layer maps on the disks. A hidden volume has
  no tombstone, and its layer map equalled that of a rollback to the clone's snapshot.
- **Fix:** A hidden volume's only layer has an id that no other volume reaches, so its layer map shows the deletion. The recovery hides the
  volume again, and so does the adoption of a later archive from before the deletion.

| Option | Verdict |
|---|---|
| Call `hide_volume` in the recovery | No. It frees the snapshots and origins that only the clones of a later archive read. `repeat_hiding` keeps them until the volume is accepted. |
| Hide every volume whose layer map drops its top layer | No. A rollback does that too. |
| A flag in the servers' generation table | It needs a field in the table, its journal and the disk record, and says no more than the layer id. |

**Tests.** `test_deletions_outlast_their_archives_and_a_restart_of_every_server`, `Recovery*` and `RepeatedDeletion*` of `HiddenOriginsTest`,
and the scenario `recover_without_deletion_of_origin` with the mutation `recovery_restores_hidden_volume`.
