# STATUS-64: a dead worker's job and a failing retention gave no finding

Found by an independent test of backups, run by a model.

**Cause.** `no_backup_worker` counted only queued jobs. A failed retention was only a warning in the worker's log.

**Fix.** A running job whose lease has expired needs a worker too. A policy's job reports the error, which `backup status` shows, and which is the finding `backup_retention_failed`.

**Not changed.** The findings about backups are notices, so health stays `ok`: no guest is affected. Each has an alert.

**Tests.** `BackupRecordsTest.RunningJobWithAnExpiredLeaseNeedsAWorker` and `test_refused_deletions_are_reported`.
