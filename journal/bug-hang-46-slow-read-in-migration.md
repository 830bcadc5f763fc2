# HANG-46: during a migration, a read of over 300 ms never completed

- **Found by** an independent test of recorded requests, run by a model.
- **How it showed.** On a link of 1 Gbit/s, the destination's reads of 32 MiB waited for as long as the source wrote.
- **Cause.** Each handover interrupted them after 300 ms, and they started again from their first byte.
- **Fix.** The 300 ms count from the last completed piece of 32 KiB or more. A growing timeout was rejected, because
  a read without a quorum would then stall both sides for ever longer.
- **Test.** None in the repository. With the finder's script, the reads complete in 0.6 s.
- **Cost.** The other side waits for the running large reads.
