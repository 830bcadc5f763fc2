# DATA-218: retention deleted a backup during its restore

Found by an independent test of backups, run by a model.

**Symptom.** The restore failed with `corrupted`, and the backup was gone.

**Cause.** Retention ignored restores.

**Fix.** The leader [grants no expiry](bug-data-216-deleted-policy-deletes-backups.md) of a backup with a queued or running restore, and refuses `backup delete` of it.
It does not know the restores of another cluster, so each restore also puts a hold in the target. A hold ends after 7 days by the leaders' clocks, because its cluster may be gone.
A restore that loses the race with a deletion, or cannot write its hold, fails with `not_found`.

**Cost.** Two requests per restore, and a listing per expiry.

**Test.** `test_policy_keeps_a_backup_until_its_restore_has_ended`, in the same and in another cluster.
