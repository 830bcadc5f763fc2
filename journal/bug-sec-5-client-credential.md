# SEC-5: a client credential could fail disks, change a snapshot and ruin a chunk

Found in release 0.1.0 by an independent test of bad input, run by a model.

**Cause.** Servers trusted these fields of a client's request.

| Field | Fix |
|---|---|
| A log position that it saw acknowledged | The low 24 bits of a position in a reply are a SipHash tag, whose key is on the disk. A report without the tag is ignored, and after eight such reports so is the credential. The order of positions is kept, so clients of 0.1.0 work unchanged. |
| A write's layer | The monitors push the layer above each volume's ready snapshots, and servers refuse writes below it. |
| The generation | It may exceed the last issued one by at most 1, which the client could obtain by attaching. |
| The volume id | The two reserved volumes that hold the monitors' archive are refused. |

**Tests.** `test_forged_requests.py`, `PositionReportsTest` and `ClientPositionCountsOnlyForIncarnationThatCrashed`.

**Cost.** One hash per reply. Snapshots and repeated attaches cause a rate-limited push to all servers. A server that has
missed two attaches of a volume refuses its I/O until a monitor or a peer tells it. Each server registers again when the
upgrade is finalized. A disk's positions stop growing, for clients, at 2^40.

The bound on generations also holds before the upgrade is finalized
(`test_future_generation_is_refused_before_the_upgrade_is_finalized`). Monitors of 0.1.0 do not push plain attaches, so a volume
that is attached twice between two heartbeats waits for the next one: up to 0.21 s in 40 attaches by a gateway of 0.1.0.

## Still open

- Until the upgrade is finalized, positions have no tag, because a server that went back to 0.1.0 would take a tagged one
  for a lost write. A false position then fails a disk, unless that incarnation stopped cleanly. Ignoring the reports
  would let a disk that did lose writes vote. The expected failure is
  `test_false_position_is_ignored_before_the_upgrade_is_finalized`.
- Tried and dropped: such a position made the disk merge from every other member, and left it a source for them. If the report
  is true for both holders of a write, they would then merge from each other and serve older data, where they now stall.
  That follows from the code and was not run. It is a worse harm than the bug, whose attacker can already overwrite any volume.
- A snapshot that a monitor of 0.1.0 created may be unprotected until its volume's next attach or snapshot.
- By the code, a holder can seal a replica that has missed writes, which then outranks the others, in snapshots too.
  That is [SEC-37](bug-sec-37-seal-of-stale-replica.md), which is fixed for restricted gateways.
