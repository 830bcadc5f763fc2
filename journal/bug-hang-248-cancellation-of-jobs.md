# HANG-248: some backup jobs cannot be cancelled, or leave data behind (open)

- **Found by:** An independent test of backups, run by a model.
- **Symptom:** A job that reads a partition without a quorum still runs 30 s after `backup cancel`. A job that is cancelled after its worker has died
  leaves its packs, a group's first backup, or a restore's attached volume. Ctrl-C leaves a job that waits for another, and a worker runs it later.
- **Cause, by reading:** `admin/backup/volume_streams.cc` waits for reads without a cancellation check. `monitor/backup/backup_scheduler.cc` finishes
  a job without a worker, so nothing cleans up. `admin/backup/job_runner.cc` watches for signals only while it runs an attempt.
- **Fix:** None has been tried.
- **Test:** `test_job_on_a_stalled_partition_can_be_cancelled`, an expected failure. It shows the first form.
