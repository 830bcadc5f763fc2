# DATA-42: a fenced client whose clock had stopped read stale data

- **Found by** an independent test of the clients, run by a model.
- **How it showed.** A gateway was paused with its clocks stopped, and its volume was attached elsewhere and
  overwritten. It then read the old block from a replica that had not heard of the fence.
- **Cause.** Only the client's clock ended its lease.
- **Fix.** Each block reply carries the server's clock. A single replica's reply counts only if the lease was
  also valid by that clock, measured from a reading that arrived before the lease was requested. Otherwise the
  read completes with a quorum. A clone's shortcut, which read unwritten blocks from the origin without asking
  any server of the clone, is removed. Block status asks the servers each time, where it repeated an answer
  for up to 1 s. A reply without a clock, as from release 0.1.0, needs a quorum. So does that of a server on the
  client's own machine, which a matching clock reveals, unless the other machines have no quorum: then nobody writes
  while this machine is paused.
- **Limit.** If two separate machines are paused with their clocks stopped, the client on one and the replica on the
  other observe exactly what they would without a pause. Refusing reads on a server that has not heard from the monitors
  for a lease would use the same stopped clock. Only a quorum for every read, or a takeover that waits for all three
  replicas, excludes that case. The first gives up rule R8, and the second promise 9.
- **Test.** `ReadLeaseTest.LeaseEndsByTheServersClockIfTheClientsHasStopped`, `ReadLeaseTest.ReplyWithoutAClockNeedsAQuorum`,
  `ReadMachineTest.ReplicaOnTheClientsMachineSufficesOnlyIfTheOthersHaveNoQuorum`,
  `VolumeTest.ContinuedAllocationQueryAsksTheServersForOneExtent`.
- **Cost.** 8 bytes per reply. Until the first renewal after its first reply, up to 1 s, a server's reads take
  a second round trip. Every read of a clone asks its own replicas first. QEMU's block status takes a
  round trip per extent. Reads from servers of release 0.1.0 ask two replicas. A gateway on a storage machine reads
  from the other two replicas, not from the local one.
