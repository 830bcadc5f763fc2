# HANG-46: during a migration, a read of over 300 ms never completed

- **Found by** an independent test of recorded requests, run by a model.
- **How it showed.** On a link of 1 Gbit/s, the destination's reads of 32 MiB waited for as long as the source wrote.
- **Cause.** Each handover interrupted them after 300 ms, and they started again from their first byte.
- **Fix.** The 300 ms count from the last completed piece of 32 KiB or more. Since one piece can be that slow too, each
  interruption doubles a read's timeout, up to 19 s. That applies only while it waits for a [responsive but late quorum](bug-hang-60-waiting-read-stalls-migration.md), because
  a read without one would stall both sides for ever longer.
- **Test.** `test_slow_read_completes_while_the_other_side_writes`.
- **Cost.** The other side waits for the running slow reads.
