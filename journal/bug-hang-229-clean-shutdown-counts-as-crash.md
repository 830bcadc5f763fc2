# HANG-229: a clean shutdown counts as a crash (open)

- **Found by.** An independent test of replication and the servers, run by a model.
- **Symptom.** A machine is shut down cleanly, and another server is dead when it boots. Their common partitions wait, and status asks for
  `--confirm-data-loss`, although no write is at risk. This happens if the server had a dead disk (3 of 42 reads), if a disk appears only after the server's
  start (6 of 48), or if the monitors were stopped first (33 of 48).
- **Cause, by reading.** The monitors' record of the stop is the only proof of a clean shutdown, and three paths lose it. The partitions of an offline disk
  count as recovering, so the server reports no stop for any disk. Only the first registration after a stop has `was_stopped_cleanly`, and a late disk joins the
  second. Without a monitor, nothing records the stop.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/test_machine_restart_bugs.py` has one for each of the three.
