# PROMISE-47: unanswered writes before NBD_CMD_DISC are dropped

- **Found by** an independent test of the clients, run by a model.
- **How it showed.** A port check during `nbd_shutdown` over TCP dropped 327 of 1,500 unanswered writes. On the Unix socket, a
  client's close ended its write of zeros after 1 MiB. No acknowledged write was lost.
- **Cause.** Each accept removed a half-closed TCP connection. And a closed connection's requests become orphans, also after `NBD_CMD_DISC`.
- **First fix.** A TCP connection replaces its predecessor only once it has sent the export's name. That left every client that
  closes before the gateway does, and a half-closed TCP client with a successor.
- **Fix.** Once a client has closed its end, no connection of the volume starts a request until the rest of that input is read.
  If `NBD_CMD_DISC` ends it, the connection outlives its socket until its writes have completed. Overlapping requests of later
  connections wait for them, and so does a detach. A failed send no longer discards the unread input.
- **Migration.** Another gateway cannot wait for these writes. They therefore start only if no other gateway has been the writer
  since the last generation in which the client is known to have had the connection open. That generation itself counts: a
  standby sees the holder's generation, which does not change while the holder continues to write.
- **Rejected.** Submitting all remaining writes to the executor at once: 200 KiB of input can hold 7,000 writes of zeros, each with
  a buffer of 1 MiB, and a restart could not save them. Holding successors in the executor: they would keep the memory for which
  their predecessor waits.
- **Cost.** Each batch of requests polls every connection of the volume, if it has several. Before, it polled only the busy ones, but
  with two system calls each instead of one. A request that waits for a predecessor delays those behind it on its connection.
- **Tests.** `test_nbd_disconnect.py`, and the tests of final writes in `nbd_server_test.cc`.
