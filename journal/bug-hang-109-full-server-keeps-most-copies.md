# HANG-109: a full server with mostly incomplete copies gave up none

- **Found by** an independent test of servers, run by a model.
- **How it showed.** With racks of 2, 2 and 1 servers, scattered writes of 4 KiB filled the single server. Of 256 partitions, 253
  stayed at two copies in a cluster that was 59% full.
- **Cause.** A server over 87% gave up its incomplete copies only if they were fewer than half. Under random writes, a full server
  misses a write to most partitions within seconds.
- **Fix.** While one of its disks is full, such a server gives up an eighth of its partitions at a time. The freed space lets it
  complete the others.
- **Cost.** A server that catches up with a full disk may give up copies that it could have completed without new space.
- **Test.** `ReplicaLimitTest.MostlyIncompleteServerGivesUpAnEighthOnlyWithAFullDisk`.
