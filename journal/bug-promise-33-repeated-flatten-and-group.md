# PROMISE-33: a repeated flatten or snapshot group reported a false failure

- **Found by** an independent test of snapshots and the API, run by a model.
- **How it showed.** A keyed flatten got 507 again after space was freed. A group that had succeeded got 409 after one
  snapshot's deletion.
- **Cause.** The leader ignores a known request token, so the flatten's failure stayed. The group's workflow took a missing
  snapshot for an abort.
- **Fix.** A flatten that finds an earlier failure starts again, on the same volume id. A group records its completion.
- **Test.** `test_repeated_flatten_succeeds_once_there_is_space` and
  `test_repeated_snapshot_group_succeeds_after_a_deletion`.
- **Cost.** One more journal entry for each keyed group.
