# DATA-411: the copy of a dropped move's target is deleted on outdated reports

- **Found by.** The existing `test_move_target_with_newer_writes_is_merged`, which began to fail in two of three runs.
- **Symptom.** During a drain, one replica stops, and the two others die just after a write. `accept-loss` then returns older data, although the move's target had the write.
- **Cause.** The monitors drop a move whose staying replica is absent, which is new. The target's retained copy blocks the next move, so it may be deleted as soon as a
  majority of the replicas is usable. The two dead ones still counted, by their reports from before the drop.
- **Fix.** A replica counts for an early deletion only if it has reported in the epoch in which the copy left, or later.
- **Cost.** Such a deletion waits for one heartbeat.
- **Tests.** That test, and `KeepsCopyOfDroppedTargetUntilTheReplicasReportAgain`.
