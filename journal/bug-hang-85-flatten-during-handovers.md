# HANG-85: a rate-limited flatten does not end during handovers (open)

- **Found by** an independent test of snapshots, run by a model.
- **How it showed.** A flatten that takes 8 s was unfinished after 60 s while a migration's standby read once in 4 s.
- **Cause.** Each attachment starts at chunk 0, and charges the limit for a piece before it finds that the clone has it.
- **Not tried.** Skipping such pieces before the charge. A wrong skip would lose data, whereas this delay ends with the migration.
- **Test.** `test_rate_limited_flatten_ends_despite_handovers`, an expected failure.
