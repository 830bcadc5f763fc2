# HANG-90: stalled reads of closed connections keep a volume's memory (open)

- **Found by** an independent test of the gateway, run by a model.
- **How it showed.** Ten clients each read 32 MiB of a chunk without a quorum, and closed their connections. A read of a healthy
  chunk then waited until that quorum returned.
- **Cause.** The client cannot cancel a started read. It keeps its buffers, and so its share of the volume's 256 MiB.
- **Not tried.** Cancelling reads needs a path through the executor, the admission queue, the helper threads and the read machines,
  where a mistake would free a buffer that a reply still fills. That risk exceeds a wait that ends with the outage.
  Ending only the charge would leave the gateway's memory without a bound.
- **Test.** `test_read_proceeds_beside_stalled_reads_of_closed_connections`, an expected failure.
