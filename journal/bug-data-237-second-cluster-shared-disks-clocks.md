# DATA-237: requests without a founding id, shared disks, and stopped clocks

**Found by** a reading of the journal's caveats, by a model.

## A request without a founding id reached a second cluster

- **Symptom.** A client of 0.2.0, or of a cluster whose upgrade from it is not finalized, names no founding. Blank servers of a [second cluster](bug-data-130-second-cluster.md) answered it, with zeros.
- **Fix.** From version 4 on, which every newly founded cluster has, a server takes a missing id for 0, the id of a cluster from 0.2.0. A second cluster has a higher one.
  The first attempt did so for every request, and broke the tests that send raw requests. It now applies only to a volume that the server has not seen attached, since a second cluster's volume ids are random.
- **Test.** `query_second_cluster_without_founding_id` with the mutation `founding_server_admits_request_without_id`. The founding rules have no model.

## Two machines wrote to one disk while the monitors lacked their state

- **Cause.** A server must open its disks then, since the recovery needs their archives. It wrote no takeover mark, so a second machine and the running first one both wrote.
- **Fix.** Such a start counts as a takeover. The other machine finds the mark, and exits before the disk is opened.
- **Cost.** A server that starts before `cluster recover` opens its disks 4 s later.
- **Open.** A write that the device or its path delays for over a second still arrives after the takeover. Only a refusal excludes that, and without the monitors nothing says that
  the machine is another one. The disk would have to record its machine, which is a new format and was not built. `tests/known_bugs/test_shared_disk_bugs.py` shows the late write.

## Two stopped clocks allow a stale read

This needs clocks outside the [fault model](../docs/reference/guarantees.md#fault-model), and no rule for single-replica reads can exclude it. Compare two runs. In one, the client and a replica
are suspended together, with their clocks, while the volume is taken over and written. In the other, no time passes. After the resumption both have the same state, and exchange the same
messages, so the read returns the same block. The runs differ only for a third machine, and asking one is a quorum read, which doubles the requests of every read.
