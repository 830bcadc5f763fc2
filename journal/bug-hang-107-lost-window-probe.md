# HANG-107: one lost packet can end a paused TCP client's connection sooner

- **Found by:** An independent test of the gateway's fixes, run by a model.
- **Symptom:** A client reduced its `SO_RCVBUF`, so that its kernel dropped data, and paused for 32 s. One lost packet then ended its connection,
  in 3 of 3 cases. With default buffers, 15 of 15 survived.
- **Cause:** In that state, the kernel closes a connection after twice the maximum retransmission interval. The fix of
  [HANG-87](bug-hang-87-paused-tcp-client.md) lowers that interval from 120 to 15 s, on Linux 6.15 and later.
- **Decision:** It stays as a cost of that fix, without which any client that vanishes in a long pause blocks its successor for 4 minutes. The
  connection has been silent for the documented 30 s, and the client can connect again. No test covers it.
