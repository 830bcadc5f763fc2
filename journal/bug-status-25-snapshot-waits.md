# STATUS-25: the status omits an attached snapshot's waiting reads

- **Found by** an independent test of the operator's commands, run by a model.
- **How it shows.** A read of a snapshot waits for a quorum, but `stalled_volumes`, `waiting_requests` and `request_waits` lack it.
  The health is `unavailable`, as it should be.
- **Cause.** Lease renewals carry the waits, and a snapshot's attachment has no lease.
- **Rejected.** `SnapshotLimitPoller` could carry the wait, but a wrong refusal of its request fails the stalled reads. The
  gateway's poll would omit the library and the export commands.
- **Fix.** `SnapshotWaitReporter` sends a report of its own each second while a read waits. It needs no commit quorum.
- **Test.** `test_waiting_read_of_a_snapshot_is_listed`.
