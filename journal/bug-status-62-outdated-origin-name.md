# STATUS-62: a clone kept the former name of its origin

- **Found by** an independent test of the catalog, run by a model.
- **Symptom.** A clone from the same batch as `snapshot delete --defer` seemed to be a clone of the next snapshot of that name, and `--may-exist` accepted it.
- **Cause.** The leader rewrote the names in the committed clones only, and the check compared names.
- **Fix.** Replies have the names that the origins' ids have now, which also corrects the records of 0.3.0. `--may-exist` compares the snapshot's id. Until the
  finalization, the rewrite remains and includes the batch's own clones.
- **Cost.** One lookup per origin and reply.
- **Test.** `origins_test.cc`.
