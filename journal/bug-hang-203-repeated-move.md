# HANG-203: a rebuild onto a rebooted server is dropped repeatedly

- **Found by** an independent test of the fix of [HANG-200](bug-hang-200-failed-target-deadlock.md), which caused it.
- **Symptom.** After a recovery with one of five servers down, 7 of 128 partitions stayed degraded, at two epochs in 3 s.
  The build before that fix rebuilt them, and so does this one if the target has not rebooted.
- **Cause.** While any row is unconfirmed, a disk keeps `is_log_end_unverified`, so each new copy on it is unverified. The monitors see a target
  that awaits a failed replica, and drop the move. But the two survivors would have committed it, which removes that replica.
  `begin_move` examines only the replicas, so it begins the move again.
- **Fix.** The monitors keep a move whose failed member is outside the target.
- **Test.** `test_rebuild_onto_a_rebooted_server_commits_while_rows_are_unconfirmed`.
- **Remains, by reading only.** In a drain, a blank replica that leaves and an unverified target still wait for each other, as before HANG-200. The row serves from the other two.
