# STATUS-15: `snapshot create` confirmed a snapshot that was pending

- **Found by:** An independent test of snapshots, run by a model.
- **Symptom:** While another commit waited for its quorum, the command exited with 0, and the catalog had the snapshot as
  pending.
- **Cause:** The queries of such a stall shared one draft, which is discarded. A lease renewal marked the snapshot as ready
  in it, and the command's query saw that. The end of a flatten and a holder's applied settings leaked in the same way.
- **Fix:** Each of those queries has its own draft.
- **Test:** `test_snapshot_is_not_confirmed_before_its_commit`.
