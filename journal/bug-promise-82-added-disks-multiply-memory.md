# PROMISE-82: added disks multiply `--read-index` and `--index-cache` (open)

- **Found by:** A review of the design, and an independent test of its suspicions, run by a model.
- **Symptom:** With one initial and three added disks, a read index that should cover 21% of a volume covers 85% of its cold reads, also after a
  restart. The index cache was not measured.
- **Cause, by reading:** `server/main.cc` divides both sizes by the number of `--disk` options, and each added disk gets another share. Also,
  `server/machine_memory.cc` reads a cgroup's `memory.max` but not its `memory.high`.
- **Fix:** None has been tried.
- **Test:** `test_added_disks_share_the_limit_of_the_read_index`, an expected failure. It runs only in `.ci/run full`.
