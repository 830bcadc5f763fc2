# HANG-231: after a gateway's crash, a read waited for a whole move if a replica was down

- **Found by.** An independent test of bugs that a review had suspected, run by a model.
- **Symptom.** A chunk with 24 snapshots moves to a disk with 2 MiB/s. A replica that stays is killed, and the gateway crashes and restarts. A read took 50 s,
  although two of the three replicas ran.
- **Cause.** The first access after a crash seals the chunk, and during a move a seal needs a majority of the target too. With one staying replica down, that
  includes the new member, which must first copy every layer.
- **Fix.** The monitors drop a rebalance if a staying replica is down or has lost its disk, and a new member is not synchronized yet. They do so
  only while the holder of a volume with a chunk in the partition reports a waiting request; its report names no chunk. The move could not have
  committed without that replica. It begins again when the replica is back. The read takes 2.5 s, which is the failure timeout. R9 already allows the drop.
- **Cost.** A drop discards the partial copy, and new writes then have two copies instead of three. Finished copies are kept.
- **What failed.** The first version dropped the move at once. Every restart then discarded partial copies, and `test_move_target_with_newer_writes_is_merged` lost
  writes that the target had. That also exposed an early deletion of the dropped copy, on the reports of replicas that had already died.
- **Not chosen.** Changing the target to keep the leaving replica would save the partial copy, but a new leader could not tell that target from one to commit.
  Dropping it also after 15 s without a report would help the seals of sweeps, but takes the third copy from new writes while no guest waits.
- **What remains.** If only the link between the gateway and the staying replica is cut, the monitors see no reason for the drop: [HANG-421](bug-hang-421-move-with-link-cut.md).
- **Tests.** `test_read_after_a_crash_does_not_wait_for_a_move_with_a_replica_down` in `tests/cluster/test_moves.py`, and
  `ReconfigurationTest.DropsRebalanceWithUnfilledTargetWhileAStayingReplicaIsAbsent`.
