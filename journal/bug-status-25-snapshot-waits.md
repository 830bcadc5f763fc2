# STATUS-25: the status omits an attached snapshot's waiting reads

- **Status.** Open.
- **Found by** an independent test of the operator's commands, run by a model.
- **How it shows.** A read of a snapshot waits for a quorum, but `stalled_volumes`, `waiting_requests` and `request_waits` lack it.
  The health is `unavailable`, as it should be.
- **Cause.** Lease renewals carry the waits, and a snapshot's attachment has no lease.
- **Possible fix.** `SnapshotLimitPoller` could carry the wait in a new field of its request, which names the snapshot and the holder. It has not been tried.
- **Why it stays.** That request is an attach, which waits for the commit quorum (HANG-73), so the largest outages would still omit the wait.
  The monitor would also have to authorize the holder's name, and a wrong refusal of this request fails the snapshot's stalled reads.
  A complete fix needs a report of its own.
- **Test.** `test_waiting_read_of_a_snapshot_is_listed` is expected to fail.
