# CI-4: a test of snapshot groups hung

- **Found by** an independent test of recent fixes, run by a model.
- **How it showed.** `test_failed_group_does_not_blame_a_holder_that_renews_its_lease` waited until its timeout.
- **Cause.** It restarted a gateway to get a holder that cannot start a layer. Since the fix of
  [HANG-49](bug-hang-49-pending-snapshot-stalls-attach.md), which was written at the same time, only a takeover has that
  effect. The snapshots were taken, and waited for the chunk's quorum, as documented.
- **Fix.** The test takes the volumes over. Its assertions are unchanged.
