# DATA-217: a duplicate backup shortened the retention

Found by an independent test of backups, run by a model.

**Symptom.** A concurrent `backup delete` made a job store two backups. With `--keep 2`, the previous one was then deleted.

**Cause.** The collection deleted the permit of a backup that was just beginning. Its writer must not report such a backup, nor delete it, because
[another attempt may have](bug-data-152-template-unlinked-in-use.md). It wrote a second one, and retention counted backups.

**Fix.** Retention counts jobs. A job that has repeated an upload deletes its other backups without a permit, once the leader has confirmed its attempt.
`spec/backup_permit.pml` loses a reported backup without either condition.

**Cost.** A listing for each repeated job.

**Test.** `test_job_that_loses_its_permit_stores_one_backup`.
