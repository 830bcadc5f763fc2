# DATA-72: DATA-61 remained until an upgrade was finalized

- **Found by** an independent test of the fix of [DATA-61](bug-data-61-repeated-write-in-migration.md), run by a model.
- **How it showed.** As that bug, in a cluster of 0.1.0 whose processes were all upgraded.
- **Cause.** The catalog records a writer's generation only after finalization, so no repeated write counted as stale.
- **Fix.** An export without an access token passes on no connection that has a started write. It closes it, as 0.1.0 did.
- **Test.** `test_restart_repeats_no_started_write_before_finalization`.
- **Cost.** Such a client must reconnect. That includes the gateway's first restart after the finalization.
