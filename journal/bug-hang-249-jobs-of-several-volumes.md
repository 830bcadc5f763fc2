# HANG-249: a job of several volumes is aborted by a clone's job, and starved by a policy (open)

- **Found by:** An independent test of backups, run by a model.
- **Symptom:** A job of several volumes and the job of a clone of one of them restart each other: the origin was uploaded 9 to 15 times. A job of
  several volumes was still queued after 82 backups of a policy whose jobs take longer than its interval.
- **Cause, by reading:** `monitor/backup/backup_scheduler.cc` grants an origin's lock beside a job of several volumes, while
  `admin/backup/snapshot_uploader.cc` takes it for exclusive and aborts the other pending backup. The scheduler also reserves no volume for a waiting
  job.
- **Fix:** None has been tried.
- **Test:** `test_job_of_a_clone_does_not_abort_a_job_of_several_volumes`, an expected failure. It shows the first form.
