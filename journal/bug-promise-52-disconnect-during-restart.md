# PROMISE-52: a disconnect during a gateway's restart fails the unanswered requests (partly open)

- **Found by** an independent test of the clients, run by a model.
- **How it showed.** libnbd got `ECONNRESET`, and `nbdcopy` exited with 1. No acknowledged write was lost.
- **Cause.** libnbd shuts down its sending side after `NBD_CMD_DISC`. The process that holds the connections took that for a close.
- **Fix.** It uses the gateway's own test, which tells the two apart on a Unix socket.
- **Open,** and not tried: over TCP, where they look alike and a closed connection's writes must not follow its successor's; and
  if the stopping gateway has read `NBD_CMD_DISC` but cannot answer a request before it exits, because it has released that client.
- **Test.** `test_write_before_a_disconnect_survives_a_gateway_restart`, and the expected failure
  `test_write_before_a_disconnect_over_tcp_survives_a_gateway_restart`.
