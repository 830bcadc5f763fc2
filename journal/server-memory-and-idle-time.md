# A small server's memory, and its idle time after a peer's death

## Memory

`bench/scale servers` allows 24 MiB, and the largest server had 28.5. Of these, 15 MiB are the program and its libraries, which all servers of a machine share.
jemalloc's own profiler (`MALLOC_CONF=prof:true`) shows the rest; heaptrack cannot, because the allocator is linked statically.

| Private memory | MiB | Now |
|---|--:|---|
| The map's 65,536 rows of 48 bytes, and their change epochs | 3.5 | Unchanged |
| Ten receive buffers: eight connection loops, the main loop, the metrics | 2.5 | 0.5: loops that only accept use their thread's buffer |
| Small allocations | 1.5 | Unchanged |
| Relocated data of the libraries | 1.0 | Unchanged |
| `PartitionTable`, indexed by every partition | 0.9 | Unchanged |
| The log's queue | 0.4 | Unchanged |
| The encoded map of a past epoch, whose string kept its capacity | 0.25 | Freed |

The server also loaded etcd's HTTP client, zlib and Brotli, 0.5 MiB. Nothing called them: the linker resolved the shared libraries' references to `std::string::resize`
with the first archive member that had instantiated it. Naming libstdc++ first ends that.

At 380 servers the mean fell from 27.1 to 24.6 MiB. The largest had 26.4 MiB just after two racks' rebuilds, with buffers that the pool had not trimmed yet. **The limit is still missed.**

- Not zeroing the receive buffers was not built: one large write makes a buffer resident anyway.
- A buffer from the pool for each receive was not built: on a real disk the pool uses huge pages, and takes a lock for this size.
- Dropping the start's program pages with `madvise` would lower the figure without freeing any memory.
- Left: rows of 32 bytes with 40-bit epochs (1 MiB, in clients too), and a sparse `PartitionTable` (0.6 MiB, for a slower lookup in every request).

## Idle time

An idle server was reported to use 10 to 16% of a core after a peer's death. With three to six servers, these stayed below 1% apart from single samples of up to 4%: a killed or
paused peer, with and without hints, checks or the periodic comparison. A rebuild of empty partitions took 6% while it lasted.

One case reached that range. A server that restarts after a reboot [awaits](../docs/internals/replication.md#awaited-members) the dead peer, and each retry classified that peer again for each of
65,536 partitions, with a lookup of its address. It is now classified once. Two such servers also compare all partitions with each other in every retry, since a
recovering source must be merged again.

| Percent of a core; three servers lose power, and two return | First 3 s | Next 24 s |
|---|---|---|
| Before | 11.6, 12.6 | 3.5 |
| After | 9.6, 10.8 | 2.2 |

The retries start 250 ms apart and slow to 2 s. A longer delay would lower the rest, but would also delay the end of every recovery, so it stays.
Whether this is the reported case is not known.
