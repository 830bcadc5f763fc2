# PROMISE-26: a detach changed the address although every client had disconnected

- **Found by** an independent test of the guest interfaces, run by a model.
- **How it showed.** A client sent `NBD_CMD_DISC`, closed its socket and connected again at once. A later detach counted it
  as a remaining client.
- **Cause.** A new connection made the gateway destroy the closed ones without reading the rest of their input.
- **Fix.** A closed connection on the Unix socket is read to its end, and its requests are dropped. A closed TCP connection
  is still destroyed, because a volume has only one.
- **Test.** `NbdServerTest.ReadsTheDisconnectOfAConnectionThatWasReplaced`.
- **Cost.** None known.
