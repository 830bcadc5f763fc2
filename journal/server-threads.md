# Several threads in one server

## Problem

One event loop with ten disks, TLS and a cold index runs out of CPU long before the disks are busy. More processes per
machine multiply the connections and the map. Waking a thread costs about 40 µs on the test machine, so a fixed thread per
disk would add several wake-ups to each request of a quiet server.

A profile of a busy server at 4 KiB is flat: 18% file I/O on tmpfs, 10% socket calls, 11% `malloc`, 5% AES and 4%
checksums, and no function of Kobalt above 1.2%. It was taken on the first threaded version. No single stage is worth moving
by itself.

## Options

Release 0.2.0 has the last. The others were rejected by reasoning, and the third [replaced it later](#binding-loops-to-threads).

| Option | Objection |
|---|---|
| Shard the partitions, with the rules on each thread | Epochs, generations, repair and local moves would all need a protocol between threads. |
| Move only the stores | Sockets, TLS and framing would stay on one thread, with over a quarter of the work at mixed sizes. |
| Assign loops to threads by measured load | It reacts late to bursts, and a preempted thread stops all of its loops. |
| Rules on one loop, and any thread runs any ready loop | A request crosses four queues. |

Rare calls, such as reading a disk's usage or closing it, suspend the disk's loop and run in place. So the code that opens
disks and checks them for rollbacks did not become asynchronous.

The first version, `bench/server_threads --repeats 1`, on an idle 32-core AMD EPYC virtual machine:

| Load | 1 thread, IOPS | 4 threads, IOPS | Ratio | CPU of three servers per I/O, µs |
|---|---|---|---|---|
| 4 KiB, 70% reads | 129,254 | 422,567 | 3.27 | 23.2 and 26.7 |
| Mixed sizes, 75% writes | 19,030 | 56,686 | 2.98 | 160 and 208 |
| 4 KiB at 2,000 IOPS | | | | 242 and 269 |

The [final version](../docs/internals/server-threads.md#rate) has 3.48 and 2.80: at mixed sizes one thread became faster, and four did not.
The likely cost is that large writes are decrypted on one core and hashed and stored on another. The next experiment is to let
the receiving thread run the disk's loop for them.

## Comparing on a noisy machine

The host withheld 30 to 45% of the CPU time during the experiments below. So each ran three different builds as the three
servers of one cluster, under writes only. All three then do the same work in the same seconds.

## The allocator

CPU seconds of one server in three runs of 3 s, 4 KiB writes, four threads:

| Allocator | CPU seconds | Resident MiB after the last |
|---|---|---|
| glibc | 3.82, 4.17, 3.67 | 125 |
| jemalloc, chosen | 3.03, 3.36, 3.08 | 94 |
| tcmalloc | 3.13, 3.36, 3.23 | 104 |

The gain is 5% at mixed sizes and none on a quiet server. These runs had jemalloc's default options.

## A quiet server

CPU µs per write at 2,000 writes per second, three runs:

| Build | Threaded | Compared with, in the same runs |
|---|---|---|
| First version | 118, 119, 116 | 94, 106, 96 with `--threads 1` |
| The pool has its own kernel timer, checks descriptors less often, and keepalive timers are aligned | 89, 102, 104 | 77, 90, 87 with `--threads 1` |
| The stores' confirmation timers are aligned too | 105, 107, 108 | 118, 117, 114 without that; 100, 101, 100 before threads |

So a quiet server still costs about 6% more than before threads. The difference of the profiles is spread over the
scheduler and the queues, whose code and state are cold after each sleep. Running a request's four hops as direct calls
while only one thread is awake has not been tried.

With one client thread and one disk per server, threads cost the servers 11.9 µs per I/O against 10.7 (medians of seven
samples).

## Many mostly idle connections

At 5,000 reads per second on 1,000 connections, a read cost 53 µs against 26 for a server with the same RPC and TLS that
stores nothing. On a busier host it was 73 against 50. In a profile of sparse reads and writes, socket calls and sleeping
take 34% and file I/O 9%. The rest is flat, and a request costs several times what it does in a batch, which suggests
cache misses after each sleep.

| Attempt | Result |
|---|---|
| Huge pages for the heap | 113, 121, 116 µs per write against 118, 119, 116: nothing |
| jemalloc | 100 against 99 ticks: nothing |
| Aligned timers | 8% for writes, above; reads start no such timer |

Delaying wake-ups to form batches should close the gap, at the price of latency on a server that has cores to spare. It was
not tried.

## Memory

Buffers are allocated by a connection's loop and released by a disk's.

| Design | Outcome |
|---|---|
| A buffer returns to the thread that allocated it. | Dropped before any measurement of memory: a sleeping thread would keep its whole peak. |
| A cache of 4 MiB per size and thread, before a shared pool | Servers grew from 40 to 54 MB in `test_long_run.py`, over its limit of 4 MiB after the warm-up. |
| Smaller caches, and one jemalloc arena | Growth of 0.2 to 5.8 MiB in twelve servers, in steps of one huge page |
| No cache holds a part of a huge page, and single blocks come from the heap. | -1.0 to 3.8 MiB |
| The first 16 MiB of huge pages are reserved at the start. | -0.3 to 2.9 MiB, at about 10 MiB more in total |

The test cannot see large buffers that leak within the reserve.

## Binding loops to threads

At the main job's peak every server of 0.2.0 ran eight threads at about 25% each, and every loop moved between them on almost
every turn. The replacement binds each loop to a thread and divides the loops by measured load. It has no shared mutex, and
tasks within a thread need no system call.

All runs below have six servers, three gateways and the 36 busy guests at depth 16, with TLS on tmpfs. They last 1 to 1.5 s.
A rule is written as the load and the cycle duration above which a thread is split.

### On an idle machine

A 32-core AMD EPYC virtual machine, which the cluster and the guests nearly saturate. One run each, so differences of 5% mean
nothing. These builds measured load as CPU time, and merged only after 20 consecutive samples.

| Scheduler | Busy threads per server | 4 KiB peak | Servers' CPU per I/O | p99 at 170,000 IOPS | Mixed peak |
|---|---|---|---|---|---|
| 0.2.0 | 8 | 213,000 | 55 µs | 7.6 ms | 53,000 |
| 55%, 100 µs | 5 or more | 241,000 | 59 µs | 8.1 ms | 55,000 |
| 75%, 80 µs | 4 | 255,000 | 51 µs | 8.1 ms | 56,000 |
| 75%, 200 µs | 4 | 231,000 and 245,000 | 50 and 53 µs | 13.4 ms | 54,000 |
| 75%, 500 µs | 3 to 4 | 263,000 | 47 µs | 6.0 ms | 59,000 |
| 90%, 200 µs | 3 | 269,000 | 43 µs | 5.2 ms | 58,000 |
| 75%, 200 µs, `--busy-poll 2ms` | 4 to 5 | 274,000 | 75 µs | | |

With 40 servers, 0.2.0 reached 205,000 and the rule "75%, 200 µs" 193,000 on one thread per server; at mixed sizes 52,000 and
55,000. With `--busy-poll 2ms` the median at depth 1 was 84 µs for reads and 106 µs for writes; the run to compare with was lost.
The gain of `--pin-threads` alone was not measured.

### On a machine without an idle core

Here a thread waited for a core as long as it ran. The clusters ran alternately, and each row has its own runs of 0.2.0.

| Rule, with load as elapsed time | Busy threads | 4 KiB peak, of 0.2.0's | p99 at the peak, ms | That of 0.2.0 |
|---|---|---|---|---|
| 90%, 500 µs | 2 | 69, 76, 69% | 6.9 to 7.5 | 7.6 to 8.9 |
| 75%, 400 µs | 3 | 79, 90, 81% | 7.1 to 7.7 | 7.6 to 8.9 |
| **65%, 500 µs, chosen** | 4 | 96, 97, 91% | 4.6 to 6.0 | 6.3 to 7.2 |
| 50%, 500 µs | 5 | 103, 107, 100% | 4.5 to 5.6 | 6.3 to 7.2 |

Two threads with long cycles wait for each other, so neither reaches 90% although requests queue. The chosen rule therefore
relies on the cycle duration, and accepts a lower load. It was not run on the idle machine. At 170,000 IOPS its median was
1.1 to 1.3 ms against 0.7 to 0.8: a bound loop waits while its thread is preempted, and the old pool ran it elsewhere.

### Wrong guesses

- **That scheduling was half of the cost.** Binding saved 3 to 22% of the CPU time per I/O. On the idle machine 21% of the
  samples remained in context switches and wake-ups, and each further thread adds to that.
- **That small cuts could save the rest.** A profile at 4 KiB has 35% in the kernel, 21% in the store, 12% in TLS and checksums,
  3% in callback wrappers, 2% in the allocator and 1% in clock reads. No function of the request path has over 1%. None was changed.
- **That load should be CPU time,** so that a preempted thread is not split. A server without cores of its own then stays on too
  few threads.
- **That a quiet server would gain.** At 5,000 IOPS it costs 120 to 136 µs per I/O, against 124 before and 112 with `--threads 1`.

A request still crosses up to four threads. The next experiment is to let the thread that delivers tasks run the main loop's
turn when that loop's thread sleeps, which leaves two.

### Polling on confined cores

`PollingPolicy` compared the machine's runnable threads with the process's allowed cores, so a pinned thread never polled. A
confined thread now also polls if it was not preempted in the last 20 ms.

## Few saturated threads

The bound loops above still spent 47 µs per I/O in the main job, on five threads per server that were half idle. `perf` had 11% in
`finish_task_switch` and 8% in the unlocks that follow a wake-up. This series switched variants at run time in one cluster: six
servers, three gateways and 36 guests at depth 16, TLS on tmpfs, 1.5 s per cell, on an idle virtual machine with 32 AMD EPYC cores.
Cells that were repeated differ by up to 5% in rate, and by a factor of two in the p99.

| Threads per server | 4 KiB peak | Servers' CPU per I/O, µs | Sleeps per I/O | p99 at 170,000 IOPS, ms | Mixed peak |
|---|---|---|---|---|---|
| The rule "65%, 500 µs": 5 to 7 | 266,000 and 270,000 | 47 and 48 | 0.30 | 4.0 and 6.7 | 57,000 |
| The same, and a thread runs the next loop if its owner sleeps | 299,000 | 43 | 0.18 | 2.4 | 58,000 |
| The same, whatever its owner does | 269,000 | 50 | 0.15 | 4.8 | 61,000 |
| 1 | 186,000 and 226,000 | 32 and 27 | 0 | 11.8 and 2.8 | |
| 2, each with half of the connections and one disk | 333,000 to 338,000 | 34 | 0 | 3.7 to 5.2; 1.6 with 300 µs of polling | 53,000 |
| 2, one for the connections and one for the disks | 266,000 to 329,000 | 30 to 34 | 0.02 | 1.5 to 2.4 | |
| 3 | 258,000 to 278,000 | 43 to 48 | 0.10 to 0.18 | 9.7 to 10.7 | 67,000 |
| 4 | 235,000 and 276,000 | 56 and 43 | 0.24 and 0.15 | 10.5 and 6.4 | 59,000 to 61,000 |

With two threads the cluster and its guests used 28 of the 32 cores. A third thread then only waited for a core and made the batches
smaller. So the best count depends on the machine's idle time, which the rule now reads. Its second criterion, long cycles,
is for a machine that other processes fill: cycles are measured in elapsed time, so preemption lengthens them.

### The new rule

On another such machine, with the gateways' first changes to polling and helpers, and with overload defined as two samples with cycles of over 2 ms:

| Variant | 4 KiB peak | p99 at 200,000 IOPS, ms | Mixed peak |
|---|---|---|---|
| The rule: 3 busy threads at 4 KiB, 5 or 6 at mixed sizes | 292,000 to 325,000 (five runs) | 2.2 and 3.5 | 61,000 and 62,000 |
| The rule, but an idle thread runs no loop of a busy one | 314,000 and 323,000 | 3.4 and 4.0 | 61,000 |
| The rule, without the limit of 250 µs per turn | 331,000 | 2.9 | 62,000 |
| The rule, and a turn prefetches the state of its next tasks (dropped) | 315,000 and 338,000 | 2.3 and 5.0 | |
| Always 2 threads; the same without running a busy thread's loops | 353,000; 326,000 | 3.7; 6.4 | |
| Always 3 threads; likewise | 295,000; 295,000 | 10.0; 15.7 | 69,000; 63,000 |

`bench/main_job --workload 4k` peaked at 315,000 with 36.6 + 45.1 µs per I/O. At 252,000 IOPS its worst second's p99 was 38 ms before the kill and 319 ms
after it. `bench/server_threads --duration 1s --repeats 1` gave four threads 2.74 times the rate of one at 4 KiB, and 3.04 times at mixed sizes; the
documented 3.48 and 2.80 are from another machine.

The rule still used more threads than the best fixed count. The likely cause is that one preemption makes two samples overloaded, so overload is now
judged over 100 ms. That last change was not timed, and no version of the rule was compared with the old one on a machine that other processes fill.

### Wrong guesses

- **That the hand-offs were the cost.** With two saturated threads, running a request to completion on one of them changed nothing
  (333,000 without, 337,000 with). It helps only while there are too many threads.
- **That a server on one thread takes 16 µs.** That figure came from four connections at depth 64. In the main job it takes 27 to 32.
- **That pauses of 150 µs would form batches.** Saturated threads have none, and at 170,000 IOPS the pauses saved 1 µs.

### Long turns

Turns of over 500 µs of CPU time were logged and matched with `perf` samples, at 40,000 IOPS on three servers for 5 to 6 s.

| Cause | Change | Before | After |
|---|---|---|---|
| A sweep resolved and flushed 32 chunks at once, and on tmpfs also read their pages. | Two chunks per step, with the loop's events in between | 35 turns, up to 1.8 ms | 2 turns of 0.55 ms |
| At mixed sizes, a turn ran all queued writes. | It stops after 250 µs. | 584 turns, up to 2.0 ms | 278, up to 1.2 ms |

One request of 1 MiB still takes about 0.5 ms on tmpfs, where the loop itself copies it. Two turns per run of up to 2.7 ms were
entirely in the kernel, and are unexplained. Neither change affected the peak (270,000 and 267,000).

### What is left

With two threads no function of Kobalt has over 1.2% at 4 KiB. On an Intel machine the kernel has 35%, of which tmpfs 15 and TCP 13; the store
22%; TLS, checksums and copies 14%; the rules and RPC 14%; the queues between loops 7%; callback wrappers and the allocator 7%. At mixed sizes on the AMD
machine, decryption has 18%, the kernel's copies 13%, `memmove` 6% and CRC32C 6%.

An aged read of 1 MiB spends 11% of the server's time on copying blocks from the device's order into the reply's. A vectored read would
avoid that, and was not built. Mapping a tmpfs file would save up to 15%, and was rejected because no disk would gain.

## A sudden load

The main job's first second had a p99 of 8 to 16 ms, and the later ones 1 to 1.5. In a trace at 172,000 IOPS on an idle machine, the first 50 ms had a median of 3.7 ms and a p99 of 19, and all six servers
split their only thread in them. They had merged their loops in the seconds between two loads.

On a busy machine, the load was started five times per variant, alternately, at 40% of the peak. These are the medians of the requests that were due from 5 to 40 ms after the start, in three bins each:

| Variant | First split after, ms | Median latency, ms |
|---|---|---|
| Merge after 100 ms | 16 to 94 | 1.3 to 7.5, typically 4.1 |
| Split after one sample, and discard a sample that covers an idle time | 6 to 12 | 1.0 to 12.3, typically 3.2 |
| Never merge the last two threads | | 1.0 to 4.3, typically 1.7 |

A second thread costs a quiet server a sample every 5 ms, so it now stays only for as long as it has been needed, up to 10 s. The first load after a longer pause still queues.
In every variant the first 2 ms took 2 to 7 ms; the guests' driver starts its clock before it creates its jobs and threads.

On an Intel machine, the late split was not the cause of a backlog. Three servers on 12 cores started a load of 70% of their peak 120 ms after
the last, six times per variant. The medians of the p99 of the first 250 ms, in ms:

| Variant | 4 KiB | Mixed sizes |
|---|---|---|
| Always two threads | 5.7 | 6.3 |
| Merged before the load | 3.8 | 9.6 |
| The same, and a single thread is sampled every 1 ms instead of 5 (dropped) | 6.4 | 9.8 |

## A saturated thread that borrows

A thread ran a sleeping owner's loop during the first 150 µs of each cycle. If the connections and the main loop took less than that, it ran the
disks' loops in every cycle, and their owner never woke. Polling hid that, because an owner that was woken once stayed awake. Without polling, three servers with
two threads each kept only one busy, and reached 351,000 IOPS against 414,000, like servers with one thread (344,000). The 150 µs now count from the
thread's last idle time. With short polls, that raised the peak by 3 to 8% in three series, which is within their noise. With the product's
long polls, it was not timed alone. It was part of both builds that lost on an AMD machine, so it was undone too. Its
[patch](../experiments/wakeup_throttle/0-borrow-only-after-idle.patch) precedes that of the throttle.

On 12 cores, six servers gain nothing from being held to one thread: 1.05 of the peak at 4 KiB, and 0.95 at mixed sizes with three times the p99.
