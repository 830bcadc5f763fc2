# PROMISE-28: a restart failed a write although the other side of its migration had only read

- **Found by** an independent test of the gateway's fixes, run by a model. No release had the bug.
- **How it showed.** One side wrote and the other read. After most restarts of the writer's gateway with `SIGTERM`, a write got `EIO`.
- **Cause.** The fix of [DATA-61](bug-data-61-repeated-write-in-migration.md) dated a write by its submission. An orderly
  handover makes a reader the writer, so a write that was only queued meanwhile counted as stale.
- **Fix.** A write is dated when the volume is about to start one of its connection's writes. One that never started can
  revert nothing, and runs as new.
- **Test.** `test_restart_runs_a_write_that_had_not_started`.
- **Cost.** One more pass over a connection's pending writes per write. Not measured.
