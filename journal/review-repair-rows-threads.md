# Review of paged repair, stored rows and bound loops

## One wrong answer

The first fix of [DATA-101](bug-data-101-damaged-stray-write.md) took a write for unacknowledged if only one member had it, and only as unknown.
But a block is also unknown while its reads fail or return zeros and the superblocks stay readable. A and B acknowledge a write, A loses it with a
restart of its machine, and B reads zeros there for a few seconds. Reads then returned the older content, also after B was readable again, and the status
had no finding. Without the zeros the write survived. `test_unreadable_holder.py` has the case, and passes with undecided writes.

With undecided writes, the read waited through a restart of all servers and without B, and returned the write once B could read it.
After `damage accept-loss`, another acknowledged block of the chunk was intact. From the code only: a merge that omits a given-up write also omits the
source's seal, so the seal's effect on the chunk's other blocks is missing on that replica. The holder now reverts the block instead, so no merge omits anything.

## No defect found

| Mechanism | Tried on real programs |
|---|---|
| Paged comparisons | A replica missed writes to 14,400 chunks in 16 partitions. A source was killed after 4,106 blocks, and then each server, during a snapshot's deletion. Every disk image had every latest block once the cluster was healthy. |
| Peers of 0.2.0 | The same catch-up without kills, from sources of 0.2.0, and to a target of 0.2.0 |
| `collect_chunks` | A disk failed and returned during the fold of 3,000 chunks under load. A server was killed during a volume's deletion. The space was freed. |
| Bound loops | 19 stops with `SIGTERM` under load, 16 of them with helper threads |

Stored rows, digests after a format migration, and `run_exclusively` during a move were only read. The latency of a comparison was not measured.

## Changed tests

| Test | Verdict |
|---|---|
| `test_blank_server_does_not_finalize_the_upgrade` | Weaker: its blank server no longer registered, so nothing tested the refusal of its disks. `test_founder_does_not_finalize_the_upgrade` restores those steps. |
| `migrate_under_faults` | As strict for data. Its operator is that of `require_convergence`, so like `random` it does not notice a needless wait that an operator ends. |
| `event_search.cc`, `restore_chunk` | They admit more outcomes, all of which `disk_store.h` permits. `restore_chunk` does not check that the layers really exceeded one commit. |
| `RateControllerTest` | The rule changed, and the floors and maxima are still checked. The limit of an unused rate rose from 2 to 2.2 times the used one. |
| `test_busy_server_uses_its_threads_and_stops_cleanly` | It repeats the load until a thread starts, so it no longer requires that within 2 s. The thread count is still exact. |
| `recover_cluster`, `LargeRebuildTest`, `test_repeated_detach_outlasts_an_upgrade_of_the_gateway` | As strict |
| `test_damage_bugs.py` | Its case is in `test_damaged_stray_write.py`. |
