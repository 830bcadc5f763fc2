# HANG-25: a handover waited without limit

- **Found by** an independent test of the clients, run by a model.
- **How it showed.** A destination that reached no server, or one request to a partition without a quorum,
  stalled both sides of a migration, also after its cancellation. Cancelling the migration of an unclean
  volume paused the source for up to 2 s.
- **Cause.** A handover was a detach, which waits for every running request and cannot be withdrawn. A final
  detach also swept the volume while the other side waited.
- **Fix.** The holder drains before it detaches, and resumes if the request is withdrawn. After 300 ms it
  interrupts reads and the writes of closed connections. If another write is running it serves on instead,
  since an interrupted write could get it fenced. A side that leaves waits 300 ms at most, and does not sweep.
- **The first reproduction** of the cancelled migration detached the destination under its own open connection, and
  connected again from the same process. The gateway now [refuses](../docs/operate/gateway.md#access-tokens) such a process. If it
  disconnects first, the source's read takes about 30 ms. No test of the project times that read.
- **Test.** `test_request_without_a_quorum_does_not_stall_a_shared_volume`.
- **Cost.** The standby waits for as long as a write of the holder is stalled. An interrupted read waits up to
  2 s longer.
