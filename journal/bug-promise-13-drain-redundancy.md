# PROMISE-13: a drain lowered the redundancy

- **Found by:** An independent comparison of the promises, run by a model.
- **Symptom:** Two of four benchmark runs had degraded partitions during a drain.
- **Cause:** A target stays synchronized if it misses a later write. The move then ended although that target reported
  its copy as incomplete, and a complete copy left. The simulator shows this; the benchmark was not run again. Clients
  also skip a slow replica under load, with or without a drain.
- **Fix:** Unless a replica is lost, a move ends only if the target has as many complete copies as the replicas. A move to
  a full server whose copy is incomplete is dropped.
- **Cost:** A drain waits for a target that cannot keep up with the guests' writes.
- **Test:** `ReconfigurationTest.RebalanceWaitsForSynchronizedTargetThatMissedWrite`. `read_from_stale_target_after_commit`
  relied on the early end, and now also loses the repair hints to reach the same state.

Health was also `degraded` without a listed problem while a server balanced or drained its own disks. Status now counts
those servers (`StatusReportTest.DiskBalancingIsListedAsProblem`).
