# DATA-80: `accept-loss` of named partitions gave up whole offline disks

- **Found by** an independent test of operations, run by a model.
- **How it showed.** Each of three servers ran without its first disk, and the loss of three partitions was accepted. The disks
  returned intact, but 29 other partitions lost their data.
- **Cause.** A server with an absent disk can start an empty copy only by releasing that disk. The choice of that server ignored
  the disk's other partitions, and a released disk is not salvaged.
- **Fix.** A server is not chosen if its absent disk may hold a copy of a stalled partition that the request does not name.
- **Cost.** If every running server has such a disk, the command is refused until a server is added or every stalled partition is
  named. A disk that is released for the named partitions stays given up when it returns.
- **Test.** `test_disk_with_other_stalled_partitions_is_not_released`.
