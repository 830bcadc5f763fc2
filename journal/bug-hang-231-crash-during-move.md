# HANG-231: after a gateway's crash, a read waited for a whole move if a replica was down

- **Found by.** An independent test of bugs that a review had suspected, run by a model.
- **Symptom.** A chunk with 24 snapshots moves to a disk with 2 MiB/s. A replica that stays is killed, and the gateway crashes and restarts. A read took 50 s,
  although two of the three replicas ran.
- **Cause.** The first access after a crash seals the chunk, and during a move a seal needs a majority of the target too. With one staying replica down, that
  includes the new member, which must first copy every layer.
- **Fix.** The monitors drop a rebalance if a staying replica is down or has lost its disk, and a new member is not synchronized yet. The move could not have
  committed without that replica. It begins again when the replica is back. The read takes 2.5 s, which is the failure timeout. R9 already allows the drop.
- **Cost.** A restart during a rebalance discards the partial copies of the moves in which that server stays. Finished copies are kept.
- **Not chosen.** Changing the target to keep the leaving replica would save the partial copy, but a new leader could not tell that target from one to commit.
  Dropping only when a guest reports a wait would add the seconds until that report.
- **What remains.** If only the link between the gateway and the staying replica is cut, the monitors see no reason for the drop: [HANG-421](bug-hang-421-move-with-link-cut.md).
- **Tests.** `test_read_after_a_crash_does_not_wait_for_a_move_with_a_replica_down` in `tests/cluster/test_moves.py`, and
  `ReconfigurationTest.DropsRebalanceWithUnfilledTargetWhileAStayingReplicaIsAbsent`.
