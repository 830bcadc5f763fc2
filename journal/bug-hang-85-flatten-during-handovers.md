# HANG-85: a rate-limited flatten did not end during handovers

- **Found by** an independent test of snapshots, run by a model.
- **How it showed.** A flatten that takes 8 s was unfinished after 60 s while a migration's standby read once in 4 s.
- **Cause.** Each attachment starts at chunk 0, and charged the limit for a piece before it found that the clone has it.
- **Fix.** Under a limit, the flattener first reads the clone's versions of each piece of a chunk, under the lock of a copy, and skips
  pieces until one lacks data. A copy of a skipped piece would have written nothing. A flatten without a limit is unchanged.
- **Cost.** One more read of versions per chunk. Each holder still reads the versions of what is copied already, outside the limit.
- **Test.** `test_rate_limited_flatten_ends_despite_handovers`.
