# End-to-end tuning

[docs/reference/performance.md](../docs/reference/performance.md) has the results and the roofline. Single runs of one
binary differ by 20% even on an idle virtual machine, so small gains could not be resolved.

## Profile

Six servers on tmpfs, 4 KiB, 70% reads, by share of samples: kernel 50% (copies 11, page cache look-ups
8, waking clients 7), searching the index overlay 7%, `malloc` and `free` about 5%, CRC32C 3.5%. No
single item is worth more than a tenth, so the large gaps had to be found in the harder workloads.

## Kept: a window for large reads

One volume with 128 pending 1 MiB reads raised its neighbours' p99 to 122 ms. Servers bound the bytes
of unanswered requests, but a read request is tiny, so they started all of them at once. Large reads
now wait in the client beyond 2 MiB per server, as large writes did. They are not hedged while they
wait, since each hedge would add to the same queues.

| tmpfs | Before | After |
|---|---|---|
| Neighbours' worst-second p99, same busy machine, one run each | 128 ms | 4.3 ms |
| The reader's own MiB/s there | 415 | 874 |
| The p99 on idle machines | 122 ms | 1.5 to 2.2 ms |
| The p99 on their disks, one run each | 1,680 ms | 71 ms |

The window trusts clients, and does not make a disk fair. That needs a queue per volume in the server.

## Kept: Reno in place of the host's BBR

Thousand IOPS in 2 s runs on an idle machine, each variant by itself, two rounds:

| Variant | 70% reads | Writes | Mixed sizes |
|---|---|---|---|
| Unchanged | 555, 580 | 235, 220 | 44, 61 |
| Reno | 653, 795 | 264, 331 | 44, 62 |
| mimalloc, preloaded | 624, 687 | 216, 287 | 54, 48 |
| Link-time optimization | 528, 703 | 241, 249 | 45, 55 |
| Interpolation search with prefetch in the overlay | 405, 714 | 242, 284 | 59, 57 |

Reno was the fastest at 4 KiB in both rounds. The table overstates it: every variant was faster in the
second round, on a busy machine the gain was 0 to 4%, and the main job gained 10% over the baseline
with all changes together. It was measured only on loopback. CUBIC was not tried, because a process
without privileges may not select it where the default is BBR.

The other three changes were dropped: link-time optimization and the search were inside the noise, and
mimalloc's gain at 70% reads did not hold for the other jobs. So was `glibc.malloc.hugetlb=1` (597
against 584 thousand IOPS on the busy machine).

## Kept: a random order of servers per client

At depth 1 every replica is equally loaded, and reads went to the first of the row. Each of six servers
then saw every sixth read, and slept. With ties broken by one order per client, half of the reads go to
one server. Mean µs per read on tmpfs, three alternating runs on 16 cores beside builds, with the
polling's load check disabled:

| | First of the row | Client's order | The same, polling for 200 µs |
|---|---|---|---|
| libkobalt | 119, 112, 112 | 82, 79, 85 | 41, 48, 47 |
| NBD | 219, 242, 238 | 150, 183, 148 | 155, 163, 149 |

The longer polling was left out for the reason given below. On the idle machine the gain was smaller,
with all changes of that day together: 176, 115, 134 against 95, 91, 112 through libkobalt, and 259,
297, 213 against 229, 196, 171 through NBD.

## Kept: fewer cache misses in the index

Throughput varied by 15% between runs, so the measure was the share of the servers' samples under 4 KiB
writes. Loading a window around the interpolated overlay index took the search from 8.3% to 5.5%, and
second-chance eviction removed the 1.1% of relinking an LRU list; the page lookup grew from 3.3% to
4.9%. The net gain is about 2%. With huge pages for the heap the index fell by another 2.4 points, and
with mimalloc the allocator by 1.5. Neither was kept: both cost resident memory, of which 1,000
servers on one machine have none to spare, and that cost was not measured. The kernel has 45%.

## Dropped: polling for 400 µs in place of 100

At depth 1 each of six servers sees only every sixth read, so it sleeps. Thousand IOPS, two runs:

| | 100 µs | 400 µs |
|---|---|---|
| tmpfs reads, libkobalt | 7.7, 8.4 | 9.4, 8.5 |
| tmpfs writes, libkobalt | 8.0, 7.9 | 15.7, 13.3 |
| tmpfs reads, NBD | 5.2, 4.4 | 4.6, 4.3 |
| Disk reads, libkobalt | 3.2, 3.2 | 3.8, 5.1 |
| Disk writes, libkobalt | 1.4, 1.5 | 1.4, 1.4 |
| Servers' CPU µs per I/O with 1,000 connections | 79 to 115 | 191 |

It fixes none of the missed lines and keeps a core busy at a server's everyday load. The floor of that
workload has the same instability: once its echo server polled throughout, at 189 µs and not 26.

## Mistakes in the benchmarks

- The comparison first ran 1 MiB jobs after the random writes, and Kobalt wrote 110 to 220 MiB/s. That
  is the fragmentation of a half-full disk that [storage-engine.md](storage-engine.md) describes. The
  jobs now run first, and the reads are repeated afterwards so that the weakness stays visible.
- fio ended the mixed-size job after a few requests. Its flush option was blamed, wrongly. The job ran
  once its offsets were uniform and not Zipf, and the comparison now fails if fio ends early.
- A p99 of 80 ms with 1,000 connections was the first second alone; the later ones are at 0.7 ms. The
  main job has the same first second. Its cause in a newly attached client is not yet known.

## The descriptor table

In a process with threads, the call that doubles the descriptor table blocks for an RCU grace period. A
small test program stalled for 30, 40, 32 and 36 ms at descriptors 256, 512, 1,024 and 2,048. A server
meets those sizes exactly when many peers or clients connect at once, so the daemons and `kobalt bench`
now size the table before they start a thread. The effect on a cluster has not been measured. It was also a
guess at the slow first second, which remains unexplained: at 20,000 IOPS on eight volumes neither the old
nor the new client showed one.

## Not tried

- A defragmenter; [storage-engine.md](storage-engine.md) has two that were rejected on paper.
- A prefetch of the index entries of a whole received batch: writes on tmpfs.
- Receiving large frames directly into their buffers. `memmove` is 8% of the servers' samples at mixed sizes.
- Replica comparison was about 10% of the servers' samples with 1,000 connections, and scheduling 28%.

## Checks for regressions before the first release

- 1,000 connections had once shown 3.4 ms instead of 0.66. Alternating the two versions gave 0.71, 0.62 and
  0.87 ms against 0.89, 0.80 and 0.74, so that had been the machine.
- One client thread at depth 128 without TLS became slower between 1139c41 and 3be3825, in all six alternating
  pairs: a median of 230,000 against 202,000 IOPS. With TLS it did not (100,000 against 110,000). The depth limit
  alone showed no loss in the main job's peak. The other candidate is the shared block cursor of the read path,
  which was not timed by itself. The cause was later [found in the load generator](client-core.md#the-loss-of-12-before-the-first-release).
