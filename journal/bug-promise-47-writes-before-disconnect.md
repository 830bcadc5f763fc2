# PROMISE-47: unanswered writes before NBD_CMD_DISC are dropped (partly open)

- **Found by** an independent test of the clients, run by a model.
- **How it showed.** A port check during `nbd_shutdown` over TCP dropped 327 of 1,500 unanswered writes. On the Unix socket, a
  client's close ended its write of zeros after 1 MiB. No acknowledged write was lost.
- **Cause.** Each accept removed a half-closed TCP connection. And a closed connection's requests become orphans, also after `NBD_CMD_DISC`.
- **Fix.** A TCP connection replaces its predecessor only once it has sent the export's name.
- **Open.** Unanswered writes may be dropped if the client closes before the gateway does, or if a half-closed TCP client has a
  successor. Running them later could revert the successor's acknowledged writes, so each successor would have to wait for all of
  them, also for those without a quorum. That was not tried.
- **Test.** `NbdServerTest.TcpConnectionWithoutTheNameLeavesAHalfClosedOneOpen`, and the expected failure
  `test_zeros_before_a_disconnect_are_written_after_the_close`.
