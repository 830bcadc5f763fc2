# DATA-208: a restart reordered writes before NBD_CMD_DISC, and a detach dropped them

- **Found by** an independent test of the clients, run by a model.
- **Symptom.** After `SIGTERM`, a read that had waited for such a write returned the old content, and two closed connections changed their order.
  A detach dropped 120 to 153 of 1,200 writes if the client waited for the gateway's close.
- **Cause.** Sessions were resumed one at a time, open ones first, and each started at once. A close during the restart counted as the first.
  A detach looked for `NBD_CMD_DISC` in the unparsed input only of closed connections.
- **Fix.** All sessions are restored before any starts: first those that had closed, then those whose saved input has `NBD_CMD_DISC`, which is all
  that older releases tell. A detach reads what has arrived on each open socket, and keeps the connection if that has `NBD_CMD_DISC`.
- **Limit.** Nothing shows the order of two connections that both disconnect while no gateway runs. They keep the order in which they were opened.
- **Cost.** Such a detach waits for the writes, as it did after a close.
- **Test.** `ResumedConnectionsKeepTheOrderOfTheirCloses`, and `test_detach_waits_for_writes_before_an_unparsed_disconnect`.
