# PROMISE-124: a TCP client's write before `NBD_CMD_DISC` was dropped after a migration (fixed in part)

- **Found by** an independent test of the data path, run by a model.
- **Symptom.** A TCP client connects to a migration's destination and does not write. The source detaches. Later the client sends its first write and
  `NBD_CMD_DISC`, and closes without waiting. The write is dropped and logged. It was never acknowledged.
- **Cause.** The gateway refuses a closed connection's write unless it has seen the connection open since the other side last wrote
  ([DATA-205](bug-data-205-late-write-of-standby.md)). On TCP, a close can be delayed without a limit, so only a probe shows that, and only a write sends one.
- **Fix.** The gateway probes a TCP client once, when the migration has ended. Probing after each handover would use up the six bytes of the next reply that
  are known in advance.
- **The same on the Unix socket.** An idle connection was checked only every 5 s. During a migration, that now happens every 5 ms.
- **A side effect.** libnbd's `nbd_shutdown` fails if the stream ends inside a reply. So a begun reply is completed as the answer to `NBD_CMD_DISC`.
- **Rejected.** A keepalive is acknowledged by a closed socket too. Urgent data becomes part of the stream behind some firewalls and proxies.
- **What remains.** A client that closes within a round trip of the migration's end cannot be told from one that closed before it.
- **Open,** found by an independent test of the fix, run by a model. A client that never reads the probe's byte resets the connection when it closes, and its
  kernel drops what it has not transmitted. A final write of 64 KiB or more was lost that way, as it was before. Only a byte of data shows that a socket is
  open, and without that proof the write could revert the source's. `tests/known_bugs/test_final_write_bugs.py` shows it.
- **Test.** `test_final_write_of_a_tcp_client_takes_effect_after_a_migration` and `test_idle_tcp_client_shuts_down_without_an_error_after_a_migration`.
