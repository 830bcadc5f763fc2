# HANG-248: some backup jobs could not be cancelled, or left data behind

- **Found by:** An independent test of backups, run by a model.
- **Symptom:** A job that reads a partition without a quorum still runs 30 s after `backup cancel`. A job that is cancelled after its worker has died
  leaves its packs, a group's first backup, or a restore's attached volume. Ctrl-C leaves a job that waits for another, and a worker runs it later.
- **Cause:** A cancellation failed only the requests to the target, not the volume's operations or the wait for a snapshot. The leader finished a job
  without a lease by itself, and it cannot reach a target. The command watched for signals only while it used a volume.
- **Fix:** A cancellation interrupts the attempt's `VolumeAccess`, including an attach that waits. A cancelled job that has had an attempt gets one
  more, which only cleans up; `backup cancel` runs it if it can. The same follows the 20th attempt, and a cancellation that crosses a request for a
  repetition. The leader detaches whatever a failed job still holds. The command watches for signals during its whole wait.
- **The limit of a cleanup:** It had 5 s, too little for the packs of a large backup. It cannot be unlimited, because it unlinks backups, and a later
  attempt may have reported those. Each renewal of the lease now extends it to 5 s after the request was sent, if the target has answered since the
  last one.
- **Directories:** A `flock` that a stopped process holds was another wait without an end, and is now polled. A system call on a hung mount
  still cannot be cancelled.
- **Cost:** A job that the API cancels stays open until a worker or `backup cancel` has cleaned up.
- **Tests:** `test_backup_cancellation.py`, `test_job_that_cannot_complete_its_snapshot_can_be_cancelled`,
  `BackupSchedulerTest.CancelledJobGetsAnAttemptToCleanUp` and `RestoreWhoseWorkersHaveAllStoppedLeavesNoVolume`.
