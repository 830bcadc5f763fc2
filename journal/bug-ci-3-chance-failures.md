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

## Resident memory

`test_memory_and_restart_time_level_off` failed once on a loaded machine, 0.5 MiB over its limit of 4 MiB. A replacement
that judged the lowest of four samples was withdrawn, because an independent check, run by a model, found it less strict.
Heap profiles showed no leak, but memory that stayed at its peak:

| Cause | Change |
|---|---|
| A server starts a thread when the others are saturated, which on a loaded machine can be at any time. Each kept 1 MiB of free blocks, and jemalloc's cache, while it slept. | A thread empties its cache of buffers before it sleeps. jemalloc caches only sizes of up to 1 KiB. |
| The buffer pool kept all blocks of a burst until the next trim. | It keeps 512 KiB of each size of up to one block. |
| Each connection loop's receive buffer became resident only with its largest burst. | It is resident from the start. |
| In the gateway, glibc never returned the memory of the largest backlog of writes. | The gateway uses jemalloc. |

The test is unchanged. These are its figures for growth, in MiB, at a load average of up to 115 on 32 cores:

| Workload | Servers before | Servers after | Gateway before | Gateway after |
|---|---|---|---|---|
| The test's; the worst of three runs before, 14 runs after | 2.5, 2.9 | -0.3 to 1.0 | 2.8 | -1.0 to 1.6 |
| After the warm-up, a random server is also paused for 250 of every 750 ms; one run before, three after | 1.4, 4.0 | 0.3 to 1.6 | 8.0 | 1.5, 3.1, and 4.2 with the profiler |

What remains in the gateway is the backlog of large writes to a paused server, which the pool frees at a later trim.

**Cost:** up to 2.5 MiB more in an idle process. The effect on speed was not measured.
