# HANG-247: a silent S3 server blocked the API's lists and the jobs of other targets

- **Found by:** An independent test of backups, run by a model.
- **Symptom:** After four listings of a target that does not answer, `/v1/status`, `/v1/volumes` and `/v1/gateways` of that monitor get 503 for over
  60 s, although the clients have disconnected. Four uploads to such a target also stall the worker's jobs for healthy targets.
- **Cause:** Three pools were shared by all targets: the API's four threads for lists, the 32 packs that a process holds in memory, and the worker's
  `--jobs`. No script showed the third, which a policy over 32 volumes fills.
- **Fix:** Lists of backups have their own threads, at most four for one target, and end if their client is gone. `PackSlots` has 32 slots for each
  target, and one for each job, because jobs that wait for a stalled partition fill the slots of a healthy target too. A worker offers each target an
  equal share of `--jobs` beyond the common limit.
- **Templates:** The lock for storing an origin's template also held across targets, so a clone waited for another clone's silent target. It
  is now for one URL.
- **Options:** `--jobs` for each target would be simpler, but 100 targets would multiply the threads by 100. With shares, a worker runs at most twice
  `--jobs`, plus one job for each target.
- **Cost:** A worker's bound on data in memory is 256 MiB for each busy target, not in all. A volume still has one job at a time, so its job for a
  silent target delays its others by one attempt.
- **Tests:** `test_silent_target_leaves_the_api_available`, `test_silent_target_leaves_a_worker_available_to_others` and
  `BackupSchedulerTest.FullWorkerGetsJobsWithinTheShareOfATarget`.
