# HANG-221: a change over 32 MiB blocked all later ones

- **Found by** an independent test of the limits, run by a model.
- **Symptom.** `snapshot delete --defer`, `volume rename` or `accept-loss` with about 60,000 clones never ended. Nothing changed any more, and health was `ok`.
- **Cause.** The leader sent whole changes to a witness in one reply, which the RPC layer replaced by an error.
- **Fix.**
  - A witness that lacks over 8 MiB gets a new copy of the state, cut into pieces of at most 8 MiB. Servers of earlier releases already accept a copy
    in arbitrary pieces, so upgrading the monitors alone revives a stopped cluster.
  - An origin's name is looked up for each reply, so a rename or a deferred deletion edits one record. Before the finalization it still rewrites the clones,
    because a leader of 0.3.0 shows the stored names.
  - `accept-loss`, `volume accept --all` and the marks for a scrub finding proceed in changes of 6 MiB. None needs a stored cursor, because each step
    skips the records that are done. `accept-loss` marks first and changes the map last, so no altered snapshot is ever unmarked.
  - A batch takes no further command after 4 MiB, and a command over 1 GiB is refused.
  - `status` has `no_commit_quorum` for a change that running servers have not stored for 15 s.
- **Rejected.**
  - Appending a large change in pieces saves the copy. But a server reports the size of an unfinished append without an id, so the leader could
    mistake an earlier leader's pieces for its own.
  - The first version left `accept-loss` as one change, since any size commits. With 100,000 clones of 14 snapshots on a loaded machine, drafting it
    outlasted the election timeout. The next leader committed it after 5 s, by when the command had sent a repetition, and so reported an error.
  In steps, the same command succeeds after 11 s under one leader. The rename and the deferred deletion take at most 0.1 s there.
- **Still single changes:** the rewrite of clones before the finalization, the adoption of a later archive, and a gateway's revocation.
- **Cost.** A change over 8 MiB rewrites each archive once. While it is written to etcd, other requests wait.
- **Tests.** `test_upgrade_commits_a_change_that_exceeds_one_message` stops the real programs of 0.3.0, upgrades the monitor, and commits another
  such change. `test_accepted_loss_marks_the_snapshots_of_a_large_catalog`, `change_series_test.cc`, `origins_test.cc`.
