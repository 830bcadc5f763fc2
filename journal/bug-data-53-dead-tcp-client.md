# DATA-53: a dead TCP client's write overwrote the other side of a migration (fixed in part)

- **Found by** an independent test of recorded requests, run by a model.
- **How it showed.** A write waited at the standby's `--tcp` export. Its client sent `NBD_CMD_DISC` and died. The write
  later replaced one that the other gateway had acknowledged.
- **Cause.** After `NBD_CMD_DISC` a client may shut down only its sending side, so the gateway ignored the close.
- **Fix.** It ignores the close only while the other side is not the writer and the generation stays the same.
- **Open.** If a client dies with unsent data, TCP delivers its close only after that data. Until then the gateway cannot
  tell it from a live client with a deep queue. No fix was tried. Sending the first byte of a reply early would draw a reset.
- **Test.** `test_write_of_a_disconnected_tcp_client_does_not_wait_for_a_handover`.
- **Cost.** A TCP client that shuts down its sending side loses the requests that wait for a handover or a restart.
