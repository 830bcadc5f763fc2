# Polling, run queues and the gateway's threads

## Problem

At 172,000 IOPS a healthy cluster had a median latency of 2 ms and a p99 of 18 ms, on a machine with idle cores.

The runs below used the guests of `bench/main_job` on a 32-core AMD EPYC virtual machine, with temporary switches and
histograms. Each cell is one phase of 2 or 3 s. The host withheld up to 18 cores in some phases, and then no variant kept
up, the final one included. Only phases with at most two withheld cores are listed. Latencies are in ms, and a range is
that of the seconds' p99.

## Where the time went

`/proc/PID/task/*/schedstat` showed it. Per I/O the servers, gateways and guests ran for 65, 48 and 23 µs, and *waited
for a core* for 17, 15 and 7 µs. That is 6.7 waiting threads on average, while 7 cores were idle. The kernel had queued
woken threads behind running ones; which of its heuristics does so was not traced.

The waiting threads also counted as runnable. With 25 + 7 of them the machine looked full, so loops did not poll, and
every gap in the events led to another wake-up.

| At 172,000 IOPS, before the changes | Median | p99 | Waiting µs per I/O |
|---|---|---|---|
| Default, three phases | 1.7 to 2.0 | 14 to 90 | 38 to 41 |
| `SCHED_BATCH` | 1.4 | 10 to 138 | 36 |
| Gateways sleep until 80 µs after their last wake-up | 1.6 | 13 to 117 | 35 |
| The same with 250 µs, in which the servers kept polling | 0.80 | 2.5 to 3.1 | 4 |
| Two threads per gateway, and every loop polls for 200 µs | 0.49 | 2.6 to 3.3 | 5 |

So a loop now also polls if `/proc/uptime` shows an idle core. Its gain alone is not established: after the
[servers' threads](server-threads.md) became fewer, one phase without that rule had a p99 of 1.7 to 2.3, and one with it 1.9
to 2.2. Polling costs CPU time: at this rate every busy thread uses its whole core.

Wrong guesses: no request of 4 KiB waited for a client's window, and fixed windows changed nothing at mixed sizes
(9.2 against 8.0 to 10). The guests' driver was not the limit until 520,000 IOPS. Polling for 500 µs after many successes
gained nothing (2.0 to 2.2, against 1.5 without), nor did yielding inside a poll.

## Threads and helpers

With the servers' new threads, and helpers that are added one at a time:

| Home threads | Peak with helpers, thousand IOPS | Gateway µs | Peak without | Gateway µs | p99 at 172,000 | Mixed peak | p99 at 42,000 mixed |
|---|---|---|---|---|---|---|---|
| 2 | 301, 336 | 41 to 46 | 414 | 14 | 2.8 to 19 | 59, 62 | 12 to 13 |
| 3 (chosen) | 300, 310 | 44 to 47 | 383, 524 | 17 to 23 | 1.5 to 3.9 | 56, 59, 62 | 9.2 |
| 4 | 298, 299, 328 | 37 to 46 | not run | | 3.1 to 4.8 | 60 | 7.2 to 19 |

The last three columns are with helpers. A closed loop keeps any thread busy, so every volume took one. Each has its own
connections, the batches shrank, and the threads outnumbered the cores. A volume of small requests now needs 25,000 IOPS
for a helper, instead of 5,000; the threshold for large requests is about as before. The cost is that many slow volumes
together get no more than the home threads, unless `--threads` is raised. Moving volumes between threads would remove it.

A server was killed at 172,000 IOPS in two runs without withheld time. Each second's p99, with the kill after the first:

```text
2 home threads: 11  1.9 2.5 1.7 1.4 1.4 4.1 10  11  8.0 2.6
4 home threads: 7.6 2.3 2.1 1.9 1.5 1.8 3.7 4.1 4.1 2.1 2.1
```

The first second, in which the load starts, was not traced. The run with three threads lost 7 cores and queued for 4 s.

## Small cuts

- ISA-L's CRC and xxHash's dispatcher return without `vzeroupper`. On an Intel Xeon, 7% of the gateway's samples were at the
  first SSE instruction of unrelated functions. In a loop, a block's CRC fell from 259 to 66 ns, and its hash from 263 to 112.
- A finished request left its deadline's timer behind, which woke the thread 2 ms later. In `bench/sparse_load` on a busy
  machine, the gateways' sleeps per I/O fell from 3.29 and 3.16 to 2.57 and 2.45. With the cut above, their CPU time fell from
  117 and 105 to 110 and 88 µs.

The rest of the profile is flat: 41% is system calls, and no function has over 5%. An iteration already makes one
`sendmsg` per server and one `recv` per ready socket, and [io_uring](event-loop.md) had shown no gain.

## Threads that wait while cores are idle

The two changes of this section gained on an Intel machine, [lost on an AMD one](#on-an-amd-machine), and were undone. They are in
`experiments/wakeup_throttle/`.

With 40 servers on 32 cores, 10 to 15 threads waited for a core while 5 to 8 cores were idle. The runs below are from a 32-core
Intel virtual machine whose speed changed by up to 50% within seconds. So variants were switched at run time in one cluster, in 5 to 10
alternating phases of 0.3 s each. Cells are medians, and ratios are the medians of each round's ratios. A first series with two phases of
1.5 s per variant showed only that noise.

### The trace

`sched_switch` and `sched_wakeup` events, for 15 servers and one gateway on 12 cores at 110,000 IOPS:

| Idle cores at a server's wake-up | 1 | 2 | 3 | 5 | 7 |
|---|---|---|---|---|---|
| Wake-ups that were queued on a busy core | 40% | 19% | 16% | 17% | 16% |

The share does not fall with the idle cores, and four fifths of those threads stayed on their previous core. So at times the kernel does not
search for an idle core at all. That fits its `SIS_UTIL` heuristic, which shortens the search as the cores of a cache fill, and ends it at 85%;
the heuristic could not be switched off to confirm it. A server that was queued behind another waited for 25 µs (median). Behind a gateway's
thread, which never sleeps, the p99 was 1.6 ms, and 52 of the 79 listed waits of over 1 ms were of that kind. The gateway's threads in turn lost
up to a quarter of their time to woken servers, which lengthens the iteration that every request passes twice.

### Options

40 servers and three gateways on 32 cores, at 4 KiB. The open loop has 280,000 IOPS, which was 75% of the peak.

| Variant | Peak, ratio | Open loop: CPU time, ratio | Waiting threads | Median, ms | p99, ms: median and worst phase |
|---|---|---|---|---|---|
| Before | 1 | 1 | 15.1 | 0.90 | 14, 71 |
| No polling | 1.03 | 0.86 | 13.2 | 1.31 | 20, 44 |
| **Polls of 30 µs on a busy machine** | 1.04 | 0.91 | 13.3 | 0.97 | 19, 143 |
| That, and `sched_yield` in each iteration | 0.95 | 0.89 | 17.5 | 1.34 | 33, 39 |
| That, and only the gateways yield | 1.13 | 0.92 | 13.4 | 1.21 | 24, 155 |
| That, and time slices of 300 µs (`sched_setattr`) | 0.99 | 0.92 | 13.3 | 1.61 | 16, 80 |
| That, and servers ignore events for 100 µs after a cycle | 0.97 | 0.92 | 12.8 | 1.18 | 20, 71 |
| **The same for 200 µs** | 1.04 | 0.91 | 9.3 | 0.67 | 9, 13 |

Yielding lowered the p99 of closed loops by 15 to 35%, but raised the open loop's median, and a guest at depth 16 falls behind by its mean
latency. Its peak of 1.13 was 0.96 on 12 cores. `SCHED_BATCH` gained nothing there either.

The last row became `WakeupThrottle`. A timer wakes a thread on its own core, once for several requests, and the sender wakes nobody. With 18
servers and one gateway on 12 cores, and short polls in all rows but the first:

| Throttle | Peak, ratio | CPU time at the peak, ratio | At 140,000 IOPS: median, ms | p99, ms: median and worst phase |
|---|---|---|---|---|
| None | 1 | 1 | 0.92 | 9.2, 22 |
| 250 µs, if the thread waits for 25% of its running time | 1.14 | 0.94 | 0.59 | 4.3, 20 |
| The same, even if a delay collects only one loop's events | 1.20 | 0.91 | 0.59 | 5.9, 28 |
| That from 10% on | 1.19 | 0.91 | 0.51 | 3.7, 10 |
| That with 400 µs | 1.13 | 0.94 | 0.53 | 4.4, 7 |

The patch has 250 µs and 10%. It requires events of several loops, because a guest at depth 1 would otherwise wait for every delay. A
server with cores of its own does not wait for them, and is never throttled.

All changes together, for 40 servers on 32 cores, with other processes on up to eight of them:

| | Before | After |
|---|---|---|
| Peak; servers' CPU time per I/O | 470,000; 26.8 µs | 537,000; 20.0 µs |
| At 375,000 IOPS: median; p99; worst phase's p99, ms | 3.8; 114; 147 | 1.4; 28; 43 |
| At 177,000 IOPS | 0.32; 4.2; 5 | 0.42; 3.8; 4 |

At 375,000 IOPS, 12 threads still wait while 6 cores are idle, and the gateways' threads wait for 30% of the time. With six servers the peak stayed
(762,000 and 766,000). At 80% of it both fell behind, with a p99 of 96 ms before and 138 after. Letting servers add threads from three idle cores on,
instead of six, gave 0.93 of the peak and 206 ms.

### What polling buys

At the peak of 40 servers, about 40% of the servers' samples were polls: most of them succeeded within 100 µs, but
cost more than the sleeps that they saved. With three servers on 12 cores, a read at depth 1 takes 28 µs with polls of 100 µs, 35 µs if the
servers' last 15 µs, and 45 µs without. So the patch keeps the long polls while about half of the cores are idle. With six servers on 32 cores at 470,000
IOPS, the short polls saved 8% of the CPU time and raised the median from 0.42 to 0.50 ms. With three servers on 12 cores, in 12 phases each:

| Poll, relative to 100 µs | 4 KiB: peak | CPU time at 70% of it | Mixed sizes: peak | CPU time there | CPU time at 70% |
|---|---|---|---|---|---|
| **30 µs** | 0.93 | 0.95 | 1.06 | 0.85 | 0.84 |
| Servers: as long as they have just worked, from 30 to 100 µs | 1.01 | 0.95 | 1.03 | 0.89 | 0.88 |
| That, and 100 µs in the gateway | 1.04 | 0.97 | 1.07 | 0.90 | 0.95 |

### On an AMD machine

277cdb22 against 75ba4919, alternately, on 32 cores of an otherwise idle AMD EPYC virtual machine (family 25), with 72 guests and 4 s per load. The host
withheld 2, 87 and 26 s of CPU time from the runs before, and 55, 34 and 28 s from those after. A p99 is the worst second's, in ms.

| | Before | After |
|---|---|---|
| 40 servers: peak, thousand IOPS | 267, 233, 284 | 254, 238, 240 |
| The servers' CPU time per I/O there, µs | 53, 56, 52 | 57, 58, 58 |
| At 177,000 IOPS: median | 1.2, 2.5, 1.4 | 2.8, 3.0, 3.0 |
| p99 | 17, 822, 28 | 80, 86, 71 |
| Six servers: peak | 517, 385, 445 | 261, 442, 457 |
| At 380,000 IOPS: p99 | 99, 705, 428 | 2,215, 336, 856 |
| Mixed sizes: peak | 61, 59, 62 | 37, 61, 60 |

A server's I/O costs twice as much there, and the throttle did not lower that. A timer may cost as much as the wake-ups that it replaces, or the gateways may
sleep too often with short polls. The run does not separate the two changes, and nothing was traced. The next experiment is each change alone on such a machine, and
then a poll duration and a throttle that follow the measured cost of a sleep. So threads still wait while cores are idle.

### Wrong guesses

- **That costlier wake-ups make fewer of them gain more.** The AMD machine showed the opposite.
- **That small batches make a server of 40 expensive.** Halving its sleeps per I/O saved 4% of its CPU time. The loops, with `epoll_wait`, clock reads
  and context switches, have 19% of its samples, and the second `epoll_wait` of the nested instances about 3%. Neither was changed.
- **That batched system calls would help the gateway.** Its `send` calls have 32% of its samples, but three fifths of that is the receiving side of
  loopback TCP, which io_uring runs as well.
