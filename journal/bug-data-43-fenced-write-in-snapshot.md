# DATA-43: a snapshot held a fenced client's write without an earlier one

- **Found by** an independent test of snapshots, run by a model. The simulator had shown it once, and its
  check was then relaxed.
- **How it showed.** A snapshot was pending during a forced attach. The new holder completed a write, and the
  old one then wrote to servers that had not heard of the fence. The snapshot held only the later write.
- **Cause.** The old holder wrote to the snapshot's layer and the new one above it, until the old holder's
  chunk was reconciled.
- **Fix.** The monitors tell a new attachment of an unclean volume whether some server has not confirmed its
  generation. If so, it starts no new layer until every chunk is reconciled. If a snapshot is already pending,
  the attach itself waits for that. The simulator's check applies real-time order across generations again.
  See also PROMISE-2.
- **The first reproduction** needs `attach --force` to succeed while the old holder and two replicas are cut off. That is
  the fault of PROMISE-2, so the command now fails. With a plain attach after it, the new holder's write had not completed
  after a minute of that partition, so no earlier acknowledged write existed. That run did not heal the network.
- **Test.** In `VolumeTest`, `AttachWaitsUntilAnEarlierHolderCannotWriteToAPendingSnapshot` and
  `NewLayerStartsOnlyWhenAnEarlierHolderCannotWriteBelowIt`.
- **Cost.** With a server down and a snapshot pending, an attach after a [takeover](bug-hang-49-pending-snapshot-stalls-attach.md) waits for the sweep, and so for
  a quorum of every chunk. Deleting the snapshot ends that wait.
