# HANG-112 and HANG-114: background work at real size

## Problem

A full server's partition has 20,000 chunks. A comparison listed all of them in one step, on both replicas, and then
hashed them into buckets on the main loop. One listing took 9 ms, and several stacked up to iterations of 58 ms. The
benchmarks had about one chunk per partition, so they never showed it. Counting a partition's data for `volume list`,
and the balancing of disks, had the same step.

After a mass restart on busy cores, comparisons were repeated every 250 ms without any pacing, and a disk's latency
included the time for which its event loop had not run. Healthy disks were then called slow.

## Options

| Option | Result |
|---|---|
| List 128 chunks per 500 µs | p99 from about 42 to 2 ms in the first trace. Each comparison still costs 9 ms of CPU time per side, and defers no write for 80 ms. Kept for the scrub and for measuring, with 256 chunks. |
| Keep bucket digests, and reply in pages | Chosen. A mismatch costs a scan of the keys and the lookups of one bucket. |
| Order a partition's keys by bucket | Not built. It would avoid the scan, but a checkpoint is replayed in key order, which fills the tree's nodes. |
| Hints that name chunks | Not built. With bucket digests, a hint already costs by the difference. |
| Stagger the survivors' comparisons | Not built, for the same reason. |
| Keep every peer connection | 330,000 connections at 1,000 servers, and the listener closes them after 120 s anyway. Clusters of up to 128 servers keep theirs with an echo. |

## Decisions

- The bucket of a chunk is its hash modulo the count, as in 0.2.0. Two copies with different counts compare in their
  greatest common divisor, so both releases understand each other without a new method.
- A write in flight still makes two digests differ. The requester reads its own chunk digests after the source's, so
  such a mismatch normally ends there.
- Both survivors' merges run at once, and claim chunks. A fixed split would wait for the slower source.
- The rate follows the p99 against a baseline that is measured at the floor. The earlier controller froze its baseline
  whenever the scrub ran, which on a full server is always, and took any other cause of latency for its own effect.
- A disk's clock stops while a 4 ms timer is overdue. That timer runs only for a minute after the disk has appeared slow.

## Wrong guesses

- With several chunks in flight, the last error no longer described the merge: `kCorrupted`, which means that everything
  readable was merged, could replace `kNoSpace`. Any other error now wins.
- `CrashTest` failed with seed 40 after folds became batches, and the folds were suspected. The failing chunk had no fold
  in its history, and seed 72 fails in the same way without this work.

## Measurements

Single runs on a shared 32-core machine, at 8,000 IOPS. The worst second's p99 and the longest I/O are in ms. The parts of
the change were not measured separately, and 0.2.0 did not run alternately.

| Case | 0.2.0 | Now |
|---|---|---|
| `6/large-comparison/4k` | 20, 38 | 1.0, 6 |
| `6/large-restart/4k` | 30, 63 | 1.4, 6 |
| `6/large-kill/4k` | 39, 79 | 3.8, 9 |

`6/kill/4k` at 116,000 IOPS, with a healthy p99 of 10 ms, rebuilt at only 26 MB/s per survivor, near the floor. Its p99 was
8 to 13 ms, except for two seconds of 52 and 109 ms, which were not traced. With an allowance of 3 ms instead of 1 ms, an
overloaded main job served 149,000 of 172,000 IOPS during the rebuild; with 0.5 ms it served 160,000.
