# HANG-73: without a commit quorum, a restarted gateway serves no snapshot

- **Found as a lead** by an independent test of the gateway's fixes, run by a model, and then reproduced.
- **How it showed.** Three of five servers were down, and the gateway restarted. An attached snapshot, whose chunk had two live
  replicas, refused connections until the commit quorum returned.
- **Cause.** The leader handles every attach as a change, which waits for that quorum.
- **Tried.** Resuming snapshots beside the volumes, and not after them, changed nothing.
- **Fix.** The lookup of a snapshot by its ids, and that of a saved record, are queries once the leader has had a commit quorum.
  Snapshots resume beside the volumes.
- **Second fix.** A leader that has never had a quorum may have a restored etcd, so it answers neither. The gateway now
  [saves the snapshot's layers](bug-hang-113-restarts-without-monitors.md), and fetches the map from a server.
- **Tests.** `test_snapshot_is_served_after_a_restart_without_a_commit_quorum` and
  `test_exports_are_served_under_a_new_leader_without_a_commit_quorum`.
