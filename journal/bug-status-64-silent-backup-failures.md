# STATUS-64: a dead worker's job and a failing retention gave no finding

Found by an independent test of backups, run by a model.

**Cause.** `no_backup_worker` counted only queued jobs. A failed retention was only a warning in the worker's log.

**Fix.** A running job whose lease has expired needs a worker too. A policy's job reports the error, which `backup status` shows, and which is the finding `backup_retention_failed`.

**Health.** The first fix left these findings as notices, since no guest is affected, so the health was `ok` without any backup. `backup_overdue` and
`no_backup_worker` now make it `degraded`. `backup_retention_failed` stays a notice, because backups are made. `wait --healthy` waits for none of them.

**Tests.** `BackupRecordsTest.RunningJobWithAnExpiredLeaseNeedsAWorker`, `test_refused_deletions_are_reported`, and two checks of the health in `test_backup_jobs.py`.
