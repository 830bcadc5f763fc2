# HANG-131: a disk whose index changed did not resume without monitors

- **Found by** an independent test of [restarts without monitors](../docs/internals/resumption.md), run by a model, from reading the code.
- **Symptom.** After a refused `disk add` and a successful one, a server that restarted without monitors did not serve the added disk.
- **Cause.** A process numbers its paths in the order in which it meets them, including refused and removed ones. Replies carried that
  index with their log position, so a disk could resume only at the same index.
- **Fix.** Replies carry the index in the disk's entry for the incarnation, which the tag and the rollback check already used.
- **Test.** `test_added_disk_serves_after_a_restart_without_monitors`.
