# HANG-49: with a pending snapshot, a gateway's restart stalled the whole volume

- **Found by** an independent test of the client's fixes, run by a model.
- **How it showed.** A gateway restarted while a snapshot was pending and one chunk had no quorum. Reads of chunks with
  three live replicas then waited too.
- **Cause.** The fix of [DATA-43](bug-data-43-fenced-write-in-snapshot.md) withheld every unclean attachment until all
  chunks were reconciled, although only a previous holder that still runs can write to the snapshot out of order.
- **Fix.** The catalog records the revision of the last takeover, until a clean detach. An attachment waits only if a
  server lacks that revision. A holder that has detached, or whose lock the new one holds, is not taken over. Its
  requests in the network began before any write of the new attachment, so the snapshot may hold them.
- **Open.** After a takeover, as with `detach --force`, and before an upgrade is finalized, the attach still waits. Two
  unreachable replicas can acknowledge the old holder's writes to the snapshot's layer, and nothing tells them from earlier
  ones. The alternative is to move the snapshot's point in time to after the attach, which would put later writes into it.
  Deleting the snapshot ends the wait, and the finding `attach_waits` prints that command.
- **Narrowing it** was examined again, and not built. Every write would have to wait, in any chunk: once one has completed above the snapshot,
  a later write of the old holder into the snapshot breaks the order of the two. Reads of reconciled chunks could proceed, but the attach
  would then succeed with a volume whose first write stalls, instead of waiting with a finding that names the remedy.
- **Test.** `test_restarted_gateway_serves_while_a_snapshot_waits_for_a_quorum`,
  `CatalogTest.TakeoverRevisionOutlastsRestartsUntilACleanDetach`. For the open part,
  `test_takeover_does_not_wait_for_a_pending_snapshot_without_a_quorum` is expected to fail.
- **Cost.** One field in the volume's record.
