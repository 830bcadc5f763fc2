# HANG-68: a migration closed the connection of a live TCP client on a slow link

- **Found by** an independent test of the client's fixes, run by a model.
- **How it showed.** The client wrote while large replies were on their way. After 2 s the gateway closed its connection.
  No release had the bug.
- **Cause.** The probe of [DATA-53](bug-data-53-dead-tcp-client.md) waited until all output was acknowledged, and each
  handover meanwhile used one of its six bytes.
- **Fix.** The first byte that is transmitted after the attach is the probe. One of the six is used only if no output is waiting.
- **Test.** `test_tcp_client_with_unread_replies_keeps_its_connection_across_handovers`.
- **Cost.** Two more system calls per poll of a probe.
