# What a rebuild adds to the guests' latency

## Problem

At 172,000 IOPS on six servers, the busy guests queued for up to seconds once the rebuild had started. The causes were not traced.

## Trace

Each server logged every window of its `RateController`, and the guests' latency was binned by 250 ms. The rebuild has two phases.
These are single runs on a 32-core virtual machine whose host withheld 0.2 to 1.0 cores, before the changes to polling and threads.
Latencies are in ms, and rates are what one server fetches and serves together.

| IOPS | Phase | Rate, MB/s | Servers' mean | Servers' p99 | Guests' mean | Guests' p99 |
|---|---|---|---|---|---|---|
| 116,000 | One server down | 0 | 0.07 | 0.3 | 0.4 | 1 to 5 |
| | 41 epochs in 1.7 s | 20 | 0.5 | 3.3 | 1.6 | 6 to 9 |
| | Copying | 60 to 250 | 0.1 to 0.4 | 0.6 to 2.8 | 0.5 to 1.0 | 2 to 6 |
| 172,000 | One server down | 0 | 0.5 | 3.3 | 2.2 | 10 to 17 |
| | Copying, old controller | 190 to 300 | 0.7 to 1.1 | 3.2 to 4.5 | 18 to 26 | 214 to 344 |
| | Copying, fixed rate | 150 | 0.6 | 3.2 | 2.4 to 4.9 | 10 to 56 |
| | Copying, mean limited to 1.25 times its baseline, once the epochs' backlog had drained | 40 | 0.65 | 3.5 | 2.2 to 4.0 | 9 to 42 |

- **The servers' p99 does not show that guests queue.** A guest has at most 16 requests in flight, so its backlog is on its own side.
  The p99 rose by a third while the guests' rose twentyfold. The mean, which decides such a guest's throughput, nearly doubled.
- **The epochs raised the baseline.** They run at the floor, so their latency was taken for the baseline just before the copying.
- **Copying is not expensive per byte.** A profile has about 16 µs per block on both servers together: file I/O 45%, sockets 25%, TLS and hashes the rest.
  A thread for the sockets of repair would take under half of that off the guests' threads, and was not built.

## Decision

The rate also follows the mean, whose baseline moves by 4.5% of the difference per window. A window with an epoch changes no baseline.
A limit of 1.25 times a baseline that fell faster than it rose held the rate at its floor on a busy machine, where the fixed 150 MB/s had
done little harm. The limit is therefore 1.4, with equal weights. **That combination has not run on an idle machine.**

Six servers with ten emulated disks and 5,000 IOPS each rebuilt at only 31 MB/s per survivor on a busy machine, with a p99 of 9 ms. Their windows'
means varied from 0.2 to 0.9 ms and their p99s from 0.7 to 5 ms, without a relation to the rate. Only four operations were in progress, so no guest
could have queued. The mean now counts only from eight on. That case was not measured again, nor with the old controller.

An increase of 30% from a use of 60% let the rate reach 2.17 times what the work uses. It now stops at 1.9 times.

## The epochs

[Later work](cheap-epochs.md#announcing-epochs) has superseded these figures.

They remain the worst second, and at 172,000 IOPS they alone gave a p99 of 20 to 460 ms. One epoch with 960 own rows takes a server:

| Part | ms |
|---|---|
| Decoding the delta | 0.2 |
| Updating and encoding the stored rows | 0.6 |
| Placing new partitions on disks | 0.25 |
| Following the rows | 0.3 |
| Saving the disks' records, of 150 to 290 KiB each | 1.3 |
| Comparing digests, later | 0.6 |

A record was saved for the commit's vote, for the rows and for the placement. The last two now share one save; that gain was not measured by itself.
The next step is to store the rows outside the record, so that a save costs by the difference, which needs a new format. A refused write then still
takes two more round trips. A cluster of hundreds of servers rebuilds a server in few epochs.

`40/pause/4k` at 73,000 IOPS had a p99 of 12 to 15 ms, except 82 and 28 in the two seconds of the rebuild. That was not traced.

## Forty servers on one machine

One trace each, on an idle machine with 32 AMD EPYC cores.

`40/kill-rack/4k` at 74,000 IOPS had a p99 of 17 ms, against 8 before the fault and 1.2 in its control. Rates are what a survivor fetches and serves together.

| Seconds since the first move | Epochs | Allowed MB/s | Used MB/s | Servers' p99, ms | Guests' p99, ms |
|---|---|---|---|---|---|
| 0 to 1 | 10 | 31 | 29 | 1.6 | 8 to 14 |
| 1 to 2 | 10 | 52 | 48 | 1.8 | 13 to 17 |
| 2 to 3 | 3 | 80 | 66 | 2.0 | 15 to 19 |
| 3 to 3.5 | 0 | 110 | 79 | 2.0 | 18 |

So the case's low rate is the controller's ramp: each survivor has only 92 MB to fetch, and the rebuild ends after 3.5 s. Half of the windows in the first 2.5 s have an epoch, and cannot raise
the rate. A faster ramp was not built, because the guests' p99 rises with the used rate and is already near its limit of 20 ms. 120 MB/s for each of 30 survivors would be 880,000
blocks per second, or 14 of the shared cores at 16 µs each.

The main job on 40 servers peaked at 225,000 IOPS, 52% of the 429,000 of six, with 62 + 36 µs per I/O against 29 + 21. The gateways then use 8.1 cores, and have nine home threads. At 180,000
IOPS the seconds' p99 was 51 to 491 ms, before the kill too, while the servers' own p99 stayed at 0.4 ms and five cores were idle. That points to the home threads, and was not confirmed by adding more.
