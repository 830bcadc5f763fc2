# HANG-431: a TCP client that closed during a restart stalled its volume for up to 32 s

- **Found by** an independent test at peak load, run by a model.
- **Symptom.** A client sent 24 MiB of writes and `NBD_CMD_DISC` to a stopped gateway, and closed. After the start, a read of another block took 31.9 s, all of it CPU time.
- **Cause.** The volume waits until the rest of a closed connection's input shows whether it ends with `NBD_CMD_DISC`. That input arrives 4 KiB at a time, and
  each delivery copied and scanned all of it.
- **Fix.** The scan continues at the first header that it has not decoded, and copies the input only once.
- **Test.** `DrainOfAClosedConnectionTakesLinearTime`.
