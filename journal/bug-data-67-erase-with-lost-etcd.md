# DATA-67: `disk erase` trusted a restored or erased etcd

**Found by** an independent test of the servers, run by a model. With an old backup of etcd, or an erased one and one blank server, the command zeroed
every copy of acknowledged data while the other servers were down.

**Cause.** A disk that the list of servers lacked counted as unneeded. That query needs no commit quorum, and a blank server is the quorum of its own cluster.

**Fix.** The command first fetches the map, which a leader sends only once a commit quorum has accepted its state. It also refuses while no server has a partition.

Blank servers on three hosts pass both checks, as in [DATA-65](bug-data-65-volume-in-wiped-etcd.md). So an unlisted disk is erased only if the state
records its random id as removed: in the record of a removed server, or in `removed_disk_ids`, to which a registration adds the disks that it drops.

**Cost.** Erasing needs `--cluster-is-gone` before three hosts have joined, under a leader that has never had a commit quorum, and for a disk that
was never registered or that its server dropped before the upgrade was finalized. A server's record grows by 8 bytes per removed disk, up to 2 KiB.

**Tests.** `test_erase_guard.py`, and `test_disk_is_drained_removed_and_erased`.
