# HANG-126: a salvage made a drained server without an intact disk the only voter

- **Found by:** seed 4 of `salvage_snapshots`.
- **Symptom:** Every disk was rolled back after a server had been drained. After `accept-loss`, no server could register.
- **Cause:** An override lists the servers without an intact disk as absent, and they vote again only after they have reported. A drained
  server was dropped from that list. The salvage then gave it partitions, so it became the only [voter](commit-quorum.md), with failed
  disks. Its reinstated disks count only after it has fetched its registration, and that request waited behind another server's
  registration, whose commit needed its vote.
- **Fix:** A server stays absent until it reports, also while it is drained, replaced or without disks.
- **Tests:** `CommitSetsTest.AbsentDrainedServerVotesOnlyAfterItHasReported`, `salvage_snapshots`.

Seed 233 of `random_accepted_losses` looked like a stale read, and was an error of the scenario. The client had skipped a late replica for
the last write, and the scenario cut off the other two 8 ms after the acknowledgement, 48 ms before the repair. The operator then accepted
the loss of the only two copies. The scenario now compares the three replicas before it cuts two off.
