# HANG-7: a rebuild filled the dead server's rack

- **Found by:** An independent test of the failures that other block stores' users have reported, run by a model.
- **Symptom:** The rest of the rack reached 92% and the rebuild stopped, in a half-full cluster.
- **Cause:** The planner kept racks apart whatever their space.
- **Fix:** `PlanConstraints::replica_limits`: a replica shares a rack rather than fill a server over 80%. The original
  script passes.
- **Test:** `PlannerTest.SharesRackRatherThanExceedLimitAndSeparatesWhenThereIsRoom`.

## The room was planned twice

- **Found by:** A rerun of the original script, which ended with a server at 92%. A traced copy did so in 1 of 2 runs.
- **Cause:** The [further steps](bug-promise-15-shared-racks.md) wait until a server has received its replicas, but a plan for any
  other reason did not. Here the cluster's fill passed 60% just after a step had begun. The step's replicas counted as complete
  before their data had arrived, so the server got the same room again. An outdated report omits new replicas, and a current
  one lists only those with data, which count as being of the mean size.
- **Fix:** Until a server that a plan has filled to its limit reports every replica as complete, only freed space raises that limit.
  The server then ended at 86% in 6 of 6 runs.
- **Cost:** One replica that stays incomplete keeps its server from filling the margin.
- **Not changed:** That 86% is chance. The second step aimed at 80% with partitions that hold about 10 chunks on average, and held
  about 17; a chunk is 0.8% of these disks. A new leader knows no previous plan, and a server below its limit gets no such cap.
- **Tests:** `ReplicaLimitTest`.
