# Sharing a disk between volumes

Release 0.1.0 let each volume have 1 MiB in flight on a disk. Twenty busy volumes still put many MiB in front of a quiet one.

`bench/overload --cases neighbours` has twenty busy guests and a quiet one on six emulated disks of 250 MB/s. Three alternating runs
on an idle 32-core machine, before and after the commit that added the queue and the homes of [aged-disks.md](aged-disks.md).
The quiet guest's p99 alone is 1.1 ms.

| Neighbours | Quiet p99 before, ms | After | Neighbours' share of the bandwidth before | After |
|---|---|---|---|---|
| 4 KiB writes | 176, 197, 206 | 5.6, 6.4, 7.6 | 89 to 90% | 70 to 75% |
| 1 MiB writes | 26, 26, 24 | 21, 20, 4.8 | 89 to 92% | 69 to 83% |
| 1 MiB reads | 1,544, 1,678, 1,409 | 4.1, 3.9, 4.1 | 93 to 94% | 84 to 86% |

One run with 1.5 ms of allowed queueing in place of 0.6 gave the neighbours no more.

Those runs preceded one change. The whole window went into one commit, so the device was idle during each flush, and a quiet write waited
for two full windows. Now a commit starts before further writes are released, and takes about half of the window, and writes may queue for
longer. On the simulated disk, 4 KiB writers rose from 74% of the bandwidth to 84%, and a quiet writer's longest wait beside 1 MiB writers
fell from 5.6 to 2.0 ms.

Three later runs, which also had other changes to the client and the gateway:

| Neighbours | Quiet p99, ms | Neighbours' share of the bandwidth |
|---|---|---|
| 4 KiB writes | 7.3, 7.5, 6.3 | 63 to 68% |
| 1 MiB writes | 4.7, 10.0, 4.8 | 77 to 79% |
| 1 MiB reads | 6.4, 6.4, 6.6 | 88 to 89% |

The goal was 4.2 ms and 85%. The simulation reaches that share and real servers do not; the difference was not examined.

## The window

A fixed window cannot suit both a disk of 30 MB/s and one of 3 GB/s with 1 ms flushes, so it follows the latency. The difficulty
is the baseline, because the window's own queue inflates every sample. On the simulated disk of `fairness_test.cc`:

| Baseline | Failure |
|---|---|
| The lowest latency ever, or that at the smallest window | After the disk's latency rose to 3 ms, the window stayed small: 20% of the bandwidth |
| Measured anew whenever the smallest window is too slow | Earlier large requests were still queued, so the new baseline was high and kept itself high: the quiet writer waited 13 ms |
| ... and the window shrinks to a third periodically | 6.5 ms |
| Measured with one request in flight, for 2 of 256 round trips (chosen) | None; the longest wait is 4.5 ms, beside 1 MiB reads |

A large read is captured at one instant and then read in pieces, within one piece's share of the window. Letting each piece queue
again could deadlock: the read pins freed blocks, for which the writes that fill the window may be waiting.

Queries of digests used to wait for every earlier operation of the disk. With a queue per volume that would be the longest backlog, so
they now wait only for mutations of the chunks concerned.

## Repair behind backlogged volumes

In `bench/overload --cases loss`, 180 guests overload the five surviving disks. Repair had its 30%, but waited in three places for
the turns of volumes with seconds of backlog. Single runs on a loaded machine:

| Variant | Rebuild, s |
|---|---|
| The queue as first written, with or without repair's fetch window | over 50 |
| No queue | 42 |
| (a) Guest requests in front of a repair request are charged to their volume | over 50 |
| (a), and (b) a comparison of a chunk also takes the background's turn | over 50 |
| (b), and (c) so do the writes for which a query of a partition waits | over 50 |
| (a), (b) and (c), chosen | 22, 23, 23 |

An idle cluster takes 9 s. During the 23 s, guests got 58% of the peak with a p99 of 10 s; without the queue they got 76%.
At ten times the peak (`overloaded-loss`), the rebuild did not finish in 50 s, with or without the queue.

## The queue slows recovery from a pause

In `--cases pause`, p99 was back under 100 ms 21 s after the servers resumed, against 9 s without the queue (one run each).
The cause was [in the client](client-overload.md#where-the-disks-time-went).

## Virtual time and credit

In the main job, 1% of requests have 1 MiB, so those set the quiet guests' p99. Deficit round robin gave such a request
eight rounds behind every busy volume. The queue now orders volumes by virtual time, and a volume saves up to 2 MiB of
unused share, which it spends at 16 times the weight. Beside twelve busy volumes on the simulated disk, a quiet 1 MiB write
takes at most 58 ms without the credit and 8.0 ms with it; its transfer takes 4.1 ms.

Strict priority for the volumes that have used least was not built. Among equal guests it would make one wait for a whole
busy period. One queue per volume was built and dropped, because a guest's small write then waited for 32 MiB of its own.

Beside 1 MiB writers, the window held 5.4 ms of work. The lowest latency was that of a piece, pieces were a quarter of the
window, and the window was a multiple of the lowest latency. With smaller pieces, these allowances for writes were tried:

| Allowed latency | 4 KiB writers' share | 1 MiB writers' share | Longest quiet write beside the latter |
|---|---|---|---|
| 3 × lowest + 1.5 ms | 83% | 93% | 3.6 ms |
| 3 × lowest + 0.75 ms | 75% | 91% | 3.1 ms |
| 2 × lowest + 1 ms | 76% | 87% | 2.3 ms |

The choice is 2 × lowest + 1.5 ms: small writes need the constant, because each commit costs a log block.

## A rebuild at ten times the peak

A simulated copy of `overloaded-loss` logged each repair request. A query of digests promoted every waiting write of its
partitions, and all other repair queued behind those. Two thirds of the digest replies then arrived after their epoch had
ended, were discarded, and caused the next flush.

| Change | Gain |
|---|---|
| Promotions for one chunk go before those for a query of many partitions, and all get 7/8 of the disk instead of half | A comparison of a chunk 694 to 70 ms; 41 to 130 partitions merged in 20 s |
| A digest reply counts unless the partition's members have changed | Guests' p99 19.6 to 15.4 s; its effect on the rebuild was not isolated |

With both, real servers rebuild in 18 to 22 s, against over 45 s. Part of the earlier result was an error of the benchmark: it
waited for health, which a request that has waited for seconds also degrades.

## Repair's share

| Share while guests wait | Effect |
|---|---|
| 30% | After a loss at 80% of the peak, guests got 58% |
| A twelfth, and 30% once guests wait for a second | 71%. Guests with short queues at ten times the peak stretched the rebuild beyond 46 s, five times its idle duration |
| A seventh, and 30% likewise (chosen) | [Current figures](../docs/internals/overload.md) |

No share keeps the p99 of deep queues near the control's. Five of six servers at 80% of the peak are 96% busy, so any useful
rebuild overloads them. The control drops what does not fit into 64 slots. The 180 guests queue it in 2,880, which take 4 s
to serve.

The pacer had its own defect: where the guests' latency had a tail without any repair, it stayed at its floor of 8 MiB/s. It now
tolerates twice the slow operations that it counted beforehand. That gain was not isolated. A floor of 4 MiB/s per disk took
the rebuild of one of 200 disks from 22 to 11 s, and the guests' p99 from 12.6 to 17 ms.

## What remains

Real servers give a quiet guest a p99 of 6 to 9 ms, and writers 68 to 74% of the disks. The simulated disk gives under 5 ms and over
80%. The difference is probably the servers' CPU time and wake-ups, which the simulation lacks. The next step is to let two commits flush
at once, so that a quiet write waits for neither, and the disk does not idle.

In the main job, the quiet guests' worst second has a p99 of 30 ms against the target of 20. By arithmetic, not by a trace, a 1 MiB
request needs about 15 iterations of saturated event loops, which serve their sockets in order of arrival. The next step is to trace
one, and then to prefer quiet volumes on the connections too.

## Engaging the window only under contention

Any two volumes within a second engaged the window. Without it, equal volumes with mixed sizes had gained 37% on a disk, and their p99 had fallen from 128 to 28 ms.

| Criterion | Verdict |
|---|---|
| A volume's served rate is below the others' | Not built. The window equalizes the rates, and would switch itself off. |
| A volume's unfinished work, running or held, is under half of the typical one (chosen) | Holding does not change it |
| That alone | A quiet volume's first request waited behind a whole burst of 32 large writes (`SharedDiskTest`). So the first 100 ms of a burst are still held. |

A file on tmpfs executes each operation at once, so the queue and its bookkeeping are skipped there.

The change exposed an older defect. A stable window just under 256 KiB has ratios of 0.98 half of the time, and twelve of those counted as "the device has become
slower". The lowest latency was then measured under load (302 instead of 116 µs), and a quiet write took 6.1 ms. Only clear excesses count now.
