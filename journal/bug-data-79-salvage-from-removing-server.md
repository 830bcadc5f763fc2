# DATA-79: `accept-loss` ignored the copies of a server that was being removed

- **Found by** an independent test of operations, run by a model.
- **How it showed.** A dead server was removed, but a stalled partition kept it in the map. Another of its partitions was rebuilt,
  and then lost all three replicas. The server was started with its copy intact, yet `accept-loss` reported none, and the chunk read as zeros.
- **Cause.** `LossAcceptance::find_holders` skipped the retained copies of a server in the state `removing`.
- **Fix.** They are salvaged like any other. No server leaves the map during a salvage, which may put it back into a row.
- **Cost.** A removal ends after a running salvage.
- **Tests.** `test_retained_copy_of_a_server_that_is_being_removed_is_salvaged` and `MembershipPolicyTest.RemovedServerStaysInMapDuringSalvage`.
