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
