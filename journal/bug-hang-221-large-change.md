# HANG-221: a change over 32 MiB blocked all later ones

- **Found by** an independent test of the limits, run by a model.
- **Symptom.** `snapshot delete --defer`, `volume rename` or `accept-loss` with about 60,000 clones never ended. Nothing changed any more, and health was `ok`.
- **Cause.** The leader sent whole changes to a witness in one reply, which the RPC layer replaced by an error.
- **Fix.**
  - A witness that lacks over 8 MiB gets a new copy of the state, cut into pieces of at most 8 MiB. Servers of earlier releases already accept a copy
    in arbitrary pieces, so upgrading the monitors alone revives a stopped cluster.
  - An origin's name is looked up for each reply, so a rename or a deferred deletion edits one record. Before the finalization it still rewrites the clones,
    because a leader of 0.3.0 shows the stored names.
  - A batch takes no further command after 4 MiB, `accept-loss` skips records that are marked already, and a command over 1 GiB is refused.
  - `status` has `no_commit_quorum` for a change that running servers have not stored for 15 s.
- **Rejected.**
  - Appending a large change in pieces saves the copy. But a server reports the size of an unfinished append without an id, so the leader could
    mistake an earlier leader's pieces for its own.
  - A series of changes for `accept-loss` needs a stored cursor, and snapshots that are altered but not yet marked must not be read meanwhile.
- **Cost.** A change over 8 MiB rewrites each archive once. While it is written to etcd, other requests wait.
- **Tests.** `test_upgrade_commits_a_change_that_exceeds_one_message` stops the real programs of 0.3.0, upgrades the monitor, and commits another
  such change. `origins_test.cc`.
