# PROMISE-84: workers took jobs of targets that they could not use

- **Found by:** An independent trial of the manual, run by a model.
- **Symptom:** A new worker without a target's files took 20 of 20 jobs and failed them, beside a working one. `target add` accepted a directory below
  `/home`, or of another user, which `kobalt-backup.service` could not write.
- **Cause:** A claim said only how many jobs the worker wanted, and one that fails at once asks most often. The unit had `ProtectHome` and no
  capabilities.
- **Fix:** A claim has the sender's access to each target, from `stat` and `access` on other threads, since a mount may hang. The leader gives a job
  to a sender without the access only if no worker has more, so that a file that is missing everywhere still gives an error. The unit has
  `CAP_DAC_OVERRIDE` and may write home directories. A new target below the system directories, which stay read-only, is refused.
- **Cost:** The unit is less confined. A worker with wrong content in its files still fails jobs.
- **Tests:** `test_worker_without_the_key_file_leaves_jobs_to_another`, `test_directory_that_the_service_cannot_write_is_refused` and
  `BackupSchedulerTest.WorkerWithoutAccessGetsAJobOnlyIfNoneHasMore`. The changed unit was not run under systemd.
