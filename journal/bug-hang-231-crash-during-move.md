# HANG-231: after a gateway's crash, a read waits for a whole move if a replica is down (open)

- **Found by.** An independent test of bugs that a review had suspected, run by a model.
- **Symptom.** A chunk with 24 snapshots moves to a disk with 2 MiB/s. A replica that stays is killed, and the gateway crashes and restarts. A read takes 50 s,
  although two of the three replicas run. With all replicas up it does not wait.
- **Cause, by reading.** The first access after a crash seals the chunk, and during a move a seal needs a majority of the target too (`src/placement/quorum.h`).
  With one staying replica down, that includes the new member, which must first copy every layer. The monitors do not drop such a move.
- **Fix.** None has been tried.
- **Test.** `test_read_after_a_crash_does_not_wait_for_a_move_with_a_replica_down` in `tests/known_bugs/test_move_bugs.py`.
