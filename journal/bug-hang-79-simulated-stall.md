# HANG-79: a simulated request waited over 100 ms with a quorum up (open)

- **Found by** the simulator, while the check of mutations searched for a run that detects `identity_idle_disks_keep_position`.
  That search now tries the mutation's directed scenario first, and so no longer reaches this seed.
- **How it showed.** `kobalt-simulator --scenario random_snapshots --seed 1445` at commit f7bff37: "operation 37 has waited over
  100 ms, although servers [2, 1] are a quorum".
- **Cause.** Not investigated. It has not been shown on the real programs, and has no expected failure yet.
