# HANG-421: after a gateway's crash, a read waits for a whole move if a link is cut (open)

- **Found by.** A review of the fix of [HANG-231](bug-hang-231-crash-during-move.md), run by a model.
- **Symptom.** A chunk with 16 snapshots moves to a slow disk. Its gateway crashes, and the next holder cannot reach a replica that stays. A read waits until
  the new member has copied every layer, although the holder reaches two of the three replicas.
- **Cause.** A seal needs a majority of the target, or the committed row could miss it. The monitors drop such a move only if they see the replica as down or failed.
- **A second case, by reading.** With the staying replica down, only a guest's request is reported as waiting. A seal for a snapshot or a sweep waits for the copy or the replica.
- **Why it stays open.** Only the holder knows that the cut matters, and its reports name no partition. Dropping every move of a server that one gateway accuses
  would let a single broken or lying gateway keep a drain from ever finishing. One drop per partition would bound that, but needs the move to pause until the sweep
  has ended. Neither was built.
- **Test.** `test_read_after_a_crash_does_not_wait_for_a_move_with_a_link_cut` in `tests/known_bugs/test_move_bugs.py`.
