# PROMISE-124: a TCP client's write before `NBD_CMD_DISC` is dropped after a migration

- **Found by** an independent test of the data path, run by a model.
- **Symptom.** A TCP client connects to a migration's destination and does not write. The source detaches. Later the client sends its first write and
  `NBD_CMD_DISC`, and closes without waiting. The write is dropped and logged. It was never acknowledged.
- **Cause.** The gateway refuses a closed connection's write unless it has seen the connection open since the other side last wrote
  ([DATA-205](bug-data-205-late-write-of-standby.md)). On TCP, a close can be delayed without a limit, so only a probe shows that, and only a write sends one.
- **Open.** No fix was tried. One would probe idle connections after each handover. A probe is one of the six bytes of the next reply that are known in advance, so an
  idle client would use them up in a migration with several handovers, and its next write would have none.
- **Workaround.** Wait for the reply before closing.
- **Test.** `tests/known_bugs/test_final_write_bugs.py`, an expected failure.
