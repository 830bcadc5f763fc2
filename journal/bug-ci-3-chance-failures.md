# CI-3: tests that could fail by chance

Found by an independent review of the tests, run by a model.

| Cause | Change |
|---|---|
| The guest tests downloaded a kernel. | `scripts/test.sh` fetches it before any test runs. |
| Property tests and the cluster tests' load had no seed. | Property tests have a fixed one. A cluster test prints its own. |
| `test_snapshot_under_load_is_crash_consistent` expected its last write to be absent, although that write began before the command returned. | The last write begins after the command has returned. |
| Tests released a port and bound it again. | They count ports outside the kernel's range, on the cluster's own address. |
| `python3-fusepy` loads libfuse2 without depending on it, so five test files failed on a clean machine. | The package is in `scripts/packages.txt`. |
| Other tests' flushes can hold a request on the shared disk for over 2 s, which status truly reports. | `test_healthy_cluster_under_full_load_has_no_findings` runs alone, unchanged. |

**Open:** several tests still assert on measured time, memory or bytes.

`test_memory_and_restart_time_level_off` failed once on a loaded machine, 0.5 MiB over its limit of 4 MiB, after a steady rise
whose cause was not found. In a longer run, one sample exceeded the limit and later ones were up to 3.4 MiB lower. A replacement
that judged the lowest of four samples was withdrawn, because an independent check, run by a model, found it less strict.
