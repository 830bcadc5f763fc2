# PROMISE-79: `backup wait` ended a job's retries, and `--defer` on an origin failed its clone's job

- **Found by:** An independent test of backups, run by a model.
- **Symptom:** During an outage of 25 s, `backup wait` takes over a queued job and fails it for good. A clone's job that waits for its origin's lock
  fails with `not_found` if the origin is deleted with `--defer`.
- **Cause:** Every command ran its attempt as the last one, and its claim ignored the delay before a repetition. The uploader handled a hidden origin
  before it had the lock, but not afterwards.
- **Fix:** Only the command that has submitted a job ends it. `backup wait` acts as a worker, awaits the delay, and queues the job again at Ctrl-C. A
  clone does without the template if the origin goes at any step.
- **Tests:** `test_backup_wait_keeps_the_repetitions_of_a_job`, `test_clone_is_stored_although_its_origin_is_deleted_during_the_wait` and
  `BackupSchedulerTest.CommandAwaitsTheDelayOfARepetition`.
