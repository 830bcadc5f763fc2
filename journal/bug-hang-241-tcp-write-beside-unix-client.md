# HANG-241: a TCP write never ended beside a busy Unix client

- **Found by** an independent test of the clients, run by a model.
- **Symptom.** With a round trip of 60 ms and 20,000 writes per second on the Unix socket, a TCP write stayed pending, and blocked reads of its block.
- **Cause.** Every 1,024 Unix writes became one entry for the whole volume, which needed a new probe byte. A reply has only six bytes that can be sent early.
- **Fix.** A write chooses its probe once. No overlapping request can start while it waits, so later entries do not concern it. If it finds no byte left, and
  no running request whose reply could serve, the connection is closed. That takes several restarts during one write.
- **Test.** `TcpWriteNeedsOneProbeBesideAnyNumberOfUnixWrites`.
