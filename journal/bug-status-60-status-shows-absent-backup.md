# STATUS-60: the status showed a backup that did not exist

Found by an independent test of backups, run by a model.

**Symptom.** After a policy and its target were created again with another URL, or after the backup was deleted, the volume had a fresh backup in the status, and got none for an interval.

**Cause.** A volume's state named its policy and target only by name, and only creations changed it.

**Fix.** Targets and policies have an incarnation from cluster version 4 on, which the state must match. Erasing the states instead would be one change of up to 60,000 records.
A deletion, or a job that finds the backup damaged, clears its id, which makes the policy due. The leader does not know the backup's predecessor, so the volume has no age until its next backup.
It does not see another cluster's deletions.

**Cost.** The end of such a job searches the volumes for the id.

**Tests.** `test_policy_backs_up_again_after_a_deletion_and_for_a_new_target`, and `BackupRecordsTest`.

**First attempt.** The leader cleared only the id that the job named. An independent review, run by a model, verified an earlier backup that shared a lost pack with the latest:
both left the list, but the status kept the age and the policy waited. An attempt now reports each backup that its assessments have found damaged, in the `expiry` of its last report, which is not stored
and which earlier leaders ignore. Clearing every id of the family would have needed no report, but would have dropped the age of an intact backup. Tests: `test_backup_damage_status.py`.
