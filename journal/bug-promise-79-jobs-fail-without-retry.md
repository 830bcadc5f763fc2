# PROMISE-79: `backup wait` ends a job's retries, and `--defer` on an origin fails its clone's job (open)

- **Found by:** An independent test of backups, run by a model.
- **Symptom:** During an outage of 25 s, `backup wait` takes over a queued job and fails it for good. A clone's job that waits for its origin's lock
  fails with `not_found` if the origin is deleted with `--defer`.
- **Cause, by reading:** `admin/backup/job_runner.cc` forbids retries whenever a waiting command runs the attempt, also for a job that was queued
  without `--wait`. `admin/backup/snapshot_uploader.cc` handles a hidden origin before it has the lock, but not afterwards.
- **Fix:** None has been tried.
- **Test:** `test_backup_wait_keeps_the_retries_of_a_queued_job`, an expected failure. It shows the first form.
