# HANG-81: reads that were pending at the end of a flatten never ended

- **Found by** an independent test of snapshots, run by a model.
- **How it showed.** On a restricted gateway, with no fault, a guest's reads of a clone hung once its flatten had ended, and
  `volume detach` timed out.
- **Cause.** The monitors withdraw the grant of the origin when they record the flatten. The client retried the refused reads
  without end, because the flattened clone still counted as a reader of the origin.
- **Fix.** It stops counting when the flatten ends. If it was the last reader, the origin's pending reads and listings fail, and
  start over on the clone. Otherwise another clone keeps the grant.
- **Test.** The scenario `flatten_clone_during_origin_reads`.
- **Cost.** None.
