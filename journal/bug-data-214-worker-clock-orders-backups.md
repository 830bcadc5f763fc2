# DATA-214: a worker's clock decided which backups were the latest

Found by an independent test of backups, run by a model.

**Symptom.** After three backups with a clock one year ahead and one without a base, `--keep 3` kept versions 1, 2, 3 and 8. The age stayed 0, so nothing became overdue.

**Cause.** A sequence exceeded only that of its base. The leader kept the highest time that any worker had reported. [Backups](backups.md) had noted the first cause,
and spared only the newest backup.

**Fix.** A sequence exceeds all of its family, so their order is that of their creation. The worker and the leader both limit a backup's time to the span
of its job by the leader's clock. A future time that 0.3.0 has stored is corrected when the volume's next job ends. Manifests keep theirs.

**Cost.** One more request to the leader per backup.

**Tests.** `test_retention_and_status_ignore_the_clock_of_a_worker`, and `BackupRecordsTest`.
