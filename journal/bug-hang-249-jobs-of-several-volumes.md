# HANG-249: a job of several volumes was aborted by a clone's job, and starved by a policy

- **Found by:** An independent test of backups, run by a model.
- **Symptom:** A job of several volumes and the job of a clone of one of them restart each other: the origin was uploaded 9 to 15 times. A job of
  several volumes was still queued after 82 backups of a policy whose jobs take longer than its interval.
- **Cause:** The leader grants an origin's lock beside a job of several volumes, since two such jobs could otherwise wait for each other. Both then
  took the other's pending backup for that of a dead worker. And nothing was reserved for a waiting job.
- **Fix:** A job of several volumes takes the origin's lock on the volume that it is storing. A job then waits only for an origin of what it has
  locked, so there is no cycle. A job that waits for a lock reserves its volumes against later jobs and policies.
- **Options:** Reserving for every queued job would let one without a worker block `create --wait` for good, and a silent target's queue block the
  other targets.
- **Cost:** Two requests to the leader for each volume of such a job. The reserved volumes get no backup until the running job has ended.
- **Tests:** `test_job_of_a_clone_does_not_abort_a_job_of_several_volumes` and `BackupSchedulerTest.WaitingJobReservesItsVolumes`.
