# HANG-29: after a crash, I/O waited until a chunk's snapshots had moved

- **Found by** an independent check of recorded histories, run by a model.
- **How it showed.** A gateway crashed while two of a chunk's servers drained. With 100 snapshots, the chunk's I/O
  then waited over a minute.
- **Cause.** A seal needs one digest on a majority of the target. With two new members, one of them had to first
  copy every layer of the chunk.
- **Fix.** A rebalance replaces one replica at a time, keeping hosts and racks distinct, so that the other two are a
  majority of the target too. The script's read and write now take 0.25 s.
- **Limit.** The seal still needs the new member if one of the two that stay is down, or if two leaving copies are
  incomplete, in which case both are replaced at once.
- **Test.** `test_read_after_a_crash_does_not_wait_until_all_snapshots_have_moved`, and in `ReconfigurationTest`,
  `RebalanceReplacesOneReplicaAtATimeOnDistinctHosts` and `RebalanceFirstReplacesTheReplicaThatIsDown`.
- **Cost.** A partition that moves two or three replicas takes as many moves in turn. The same data is copied.
