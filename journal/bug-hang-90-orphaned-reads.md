# HANG-90: stalled reads of closed connections kept a volume's memory

- **Found by** an independent test of the gateway, run by a model.
- **How it showed.** Ten clients each read 32 MiB of a chunk without a quorum, and closed their connections. A read of a healthy
  chunk then waited until that quorum returned.
- **Cause.** The client could not cancel a started read. It kept its buffers, and so its share of the volume's 256 MiB.
- **Fix.** Each read carries the id of its connection. While a closed connection has reads, the executor cancels that id every 100 ms: on
  the attachment's thread, on its helper threads, and in a clone's origins. A cancelled read ends as a fenced one does, so a late reply
  finds an expired handle. The repetition reaches the pieces that were still queued, so no queue needs to know about cancellation.
- **Not chosen.** A shared flag per read would cost each I/O several atomic operations. Ending only the charge would leave the
  gateway's memory without a bound.
- **What stays charged.** A write, which cannot be cancelled, a block status of 64 KiB, and a read until its rate limit admits it.
- **Test.** `test_read_proceeds_beside_stalled_reads_of_closed_connections`.
