# HANG-103: a full server kept the copies that it could not complete

- **Found by** an independent test of operations, run by a model.
- **How it showed.** With racks of 2, 2 and 1 servers, the single server was full in a cluster that was 57% full. Acknowledged writes
  stayed at two copies until a monitor restarted.
- **Cause.** A plan moves the incomplete copies of a server that is over 87% full. A copy that became incomplete later caused no new plan.
- **Fix.** It causes one, at least 5 s after the previous plan has ended, because no move advances while the planner runs.
- **Cost.** One plan every 5 s while such a server misses writes to further partitions.
- **Test.** `ReplicaLimitTest.OverfullServerGivesUpCopyThatBecomesIncompleteLater`.
