# PROMISE-54: a half-empty server received no replicas after a restart

- **Found by** an independent test of servers, run by a model. It was a regression of the second fix of [HANG-7](bug-hang-7-rack-fills.md).
- **How it showed.** After its rack's restart, a 53% full server with one unrepairable block received nothing from a drain, so 128
  partitions shared a rack instead of 57.
- **Cause.** A plan counts incomplete copies as still to be stored, so a server that catches up can exceed its limit although it has
  room. Later plans kept that limit while any of its copies was incomplete.
- **Fix.** They keep only a limit that was reached because a plan added replicas.
- **Cost.** None. A limit that a plan fills during the catch-up still stays until every copy is complete or space is freed.
- **Test.** `ReplicaLimitTest.PlanDuringCatchUpDoesNotCapLaterLimits`.
