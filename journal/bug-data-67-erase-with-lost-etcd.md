# DATA-67: `disk erase` trusted a restored or erased etcd (fixed in part)

**Found by** an independent test of the servers, run by a model. With an old backup of etcd, or an erased one and one blank server, the command zeroed
every copy of acknowledged data while the other servers were down.

**Cause.** A disk that the list of servers lacked counted as unneeded. That query needs no commit quorum, and a blank server is the quorum of its own cluster.

**Fix.** The command first fetches the map, which a leader sends only once a commit quorum has accepted its state. It also refuses while no server has a partition.

**Cost.** Before three hosts have joined, erasing a disk needs `--cluster-is-gone`. So it does under a leader that has never had a commit quorum.

**Open.** Blank servers on three hosts form a working cluster in the erased etcd, as in [DATA-65](bug-data-65-volume-in-wiped-etcd.md). To it, the
other disks look like those of removed servers. Telling them apart needs the disk's last commit, which only a replay of its log yields; that was not tried.

**Tests.** `test_erase_guard.py`, and the expected failure `test_erase_is_refused_by_the_cluster_of_three_blank_servers`.
