# HANG-86: a torn write stalled its chunk after a rollback had discarded it

- **Found by** an independent test of snapshots, run by a model.
- **How it showed.** The chunk waited until the third member returned or was replaced. Repeating the write did not end that.
- **Cause.** `contains_write` accepts a later version only in the same or a lower layer, even if the torn write's layer is garbage.
- **Fix.** `resolve_dropped_writes` takes the volume's layer map, and does not await a write to a garbage layer. The replica is then in
  the state that storing the write and folding would have left. A dropped seal is recorded under layer 0, which never counts as garbage.
- **Cost.** One copy of the layer map per attempt.
- **Tests.** `test_write_after_a_rollback_replaces_a_torn_write` and `LastCommitTest.DroppedWriteIsForgottenOnlyIfItsOwnLayerIsGarbage`.
