# DATA-218: retention deleted a backup during its restore

Found by an independent test of backups, run by a model.

**Symptom.** The restore failed with `corrupted`, and the backup was gone.

**Cause.** Retention ignored restores.

**Fix.** The leader [grants no expiry](bug-data-216-deleted-policy-deletes-backups.md) of a backup with a queued or running restore, and refuses `backup delete` of it.
It does not know the restores of another cluster, so each restore also puts a hold in the target. A hold ends after 7 days by the leaders' clocks, because its cluster may be gone.
A restore that loses the race with a deletion, or cannot write its hold, fails with `not_found`.

**Cost.** Two requests per restore, and a listing per expiry.

**Test.** `test_policy_keeps_a_backup_until_its_restore_has_ended`, in the same and in another cluster.

**First attempt.** A restore that failed during an outage of the target could not delete its hold, and its own cluster's policy then kept the backup for 7 days. An independent review, run by a model, found that.
Each backup job now asks the leader about the job of each hold in its family, and deletes the holds of finished jobs. The leader remembers 500 jobs, so the 7 days remain the limit for an older one.
Test: `test_policy_deletes_the_hold_of_a_restore_that_failed_during_an_outage`.
