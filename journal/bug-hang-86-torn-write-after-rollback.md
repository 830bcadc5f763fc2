# HANG-86: a torn write stalls its chunk after a rollback has discarded it

- **Status.** Open.
- **Found by** an independent test of snapshots, run by a model.
- **How it shows.** The chunk waits until the third member returns or is replaced. Repeating the write does not end that.
- **Cause.** `contains_write` accepts a later version only in the same or a lower layer, even if the torn write's layer is garbage.
- **Possible fix.** Pass the volume's layer map to `resolve_dropped_writes`. A dropped seal is recorded under layer 0, and must not
  count as garbage. It has not been tried.
- **Test.** `test_write_after_a_rollback_replaces_a_torn_write` is expected to fail.
