# DATA-53: a dead TCP client's write overwrote the other side of a migration

- **Found by** an independent test of recorded requests, run by a model.
- **How it showed.** A write waited at the standby's `--tcp` export. Its client died, after `NBD_CMD_DISC` or with unsent
  data. The write later replaced one that the other gateway had acknowledged.
- **Cause.** The gateway did not see the close. After `NBD_CMD_DISC` it looks like a shutdown of the sending side, and TCP
  delivers it only after the unsent data, which a gateway at its limit of pending requests does not read.
- **Fix.** A TCP connection's writes start on a new attachment only after its client has acknowledged a byte that was sent
  since. That byte is the start of the next reply, sent early. A closed socket resets the connection instead.
- **Test.** `test_write_of_a_disconnected_tcp_client_does_not_wait_for_a_handover`,
  `test_write_of_a_tcp_client_that_died_with_unsent_data_is_dropped` and, for live clients,
  `test_tcp_client_writes_after_each_handover`.
- **Cost.** After a handover or a restart, a TCP client's first write waits for a round trip and the client's delayed
  acknowledgement. Replies have six bytes in common, so a connection is closed if it gets no reply during seven
  attachments and its close could be hidden.
