# HANG-73: without a commit quorum, a restarted gateway serves no snapshot (open)

- **Found as a lead** by an independent test of the gateway's fixes, run by a model, and then reproduced.
- **How it showed.** Three of five servers were down, and the gateway restarted. An attached snapshot, whose chunk had two live
  replicas, refused connections until the commit quorum returned.
- **Cause.** The leader handles every attach as a change, which waits for that quorum.
- **Tried.** Resuming snapshots beside the volumes, and not after them, changed nothing.
- **Why it stays.** The attach could be a query. But a leader without a quorum may have a restored etcd, and its answer that the
  snapshot does not exist would make the gateway delete the export. A provisional export from the saved state was not built.
- **Test.** `test_snapshot_is_served_after_a_restart_without_a_commit_quorum`, an expected failure.
