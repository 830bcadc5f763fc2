# Balancing a gateway's threads

**Of what follows, only the number of home threads and the guest driver are in the product.** With the balancing, the main job on 40 servers
[fell seconds behind](main-job-at-the-limit.md#on-slower-cores) on an AMD machine. The [patch](../experiments/gateway_balance/balance_by_load.patch) keeps it.

All runs are from a 32-core Intel virtual machine with other work on its remaining cores. Its speed changed by a factor of two within
seconds, so variants alternated in one cluster, in phases of 1 to 3 s. Unless stated, they ran on 12 cores: six servers on tmpfs with
TLS, one gateway, 4 KiB requests, 70% reads, volumes that were not aged. Rates are in thousand IOPS.

## Problem

1. Volumes went to three threads by count. A volume needed 25,000 IOPS for a helper, so several slower ones could saturate one thread
   beside two idle ones.
2. Where helpers did start, they did harm. Four vhost-user volumes at depth 64 each passed that threshold:

   | Release 0.3.0's policy | Rate | Read p99, ms | Gateway + servers, µs per I/O |
   |---|---|---|---|
   | Default: five threads ran | 254, 431 | 4.7, 3.7 | 13.1 + 23.1, 8.2 + 13.3 |
   | `--spread never`: three | 317, 536 | 3.3, 2.0 | 8.7 + 20.5, 5.3 + 12.0 |
   | Also `--threads 2` | 331, 449 | 1.8, 2.2 | 6.0 + 18.2, 4.4 + 14.6 |
   | `--threads 1` | 228, 224 | 1.7, 1.7 | 4.4 + 15.3, 4.5 + 16.0 |

3. `--threads 12` put volumes on seven threads. Three gateways then had 21 busy threads beside 14 of the servers, on 32 cores.

The cause of the second was the signal. A helper started at 92% busy time, but a loop is that busy long before its limit: it
makes the same system calls for smaller batches. A thread that could serve 154 was 86% busy, with polling, at about 55.

## The signal

An iteration costs a fixed time and a time per request, and only the second grows with the load. `BusyTime` now omits the first 50 µs of
each iteration. That thread then shows 5 to 20% at 55, 30 to 60% in a closed loop that the servers limit, and about 75% at its own limit.

Wrong guess: a threshold of 80%. A closed loop of 128 requests never reached it reliably, because half of them are at the servers.

| Eight NBD guests at depth 16, all on one thread | Rate | Gateway's µs per I/O |
|---|---|---|
| No helper | 152, 154 | 6.6, 6.5 |
| Threshold 80% | 194, 154 | 9.0, 6.5 |
| Threshold 60% (chosen) | 250, 256 | 7.8, 7.6 |

## What moves

| Option | |
|---|---|
| Slots of chunks, for all busy volumes of a thread (chosen) | It uses the helpers' existing rules, so requests still pass through the home thread in order, and the [ordering across restarts](write-order-across-restarts.md) is untouched. It cost about 1.2 µs per I/O above. The guest's side, about 45% of an NBD request, cannot move. |
| A whole export, with its connections | Not built. Its attachment refers to its thread's map and connections, so a move would be a detach and an attach with commits, or a rewrite of the client. |
| More loops than threads, as in the servers | Not built. Each loop has its own connections, so batches would be as small as with eight threads. |

## Spare threads only on idle cores

Three gateways on all 32 cores, closed loop, about three cores idle:

| | 4 KiB | Mixed sizes | Gateway threads waiting for a core, mixed |
|---|---|---|---|
| No helpers | 765, 915 | 136, 145 | 1.6, 1.7 |
| Spare threads whenever a thread is saturated | 792, 753 | 136, 151 | 4.1, 3.4 |

The first rule asked the servers' `SpareCoreDetector` once. It let threads start in the first 40 ms of a load, while the servers' threads had
not yet split, and never ended them. On 12 cores that fourth thread raised vhost-user's read p99 from 1 ms to 2.5 to 4. So the idle cores
are now a mean that starts at 0 with the load, a thread needs a third of the cores or eight, and it ends at about half of that.

## Home threads must not trade slots

With equal loads, the first version moved slots on every chance difference, two or three times per second. After some seconds each home
thread served only a third of its own chunks. The rates did not show it; the debug log did. A move now needs the difference in a mean over
160 ms too, and slots return from a home thread that is as loaded as their own.

## The number of home threads

One run each on 32 cores gave 924, 1,067 and 932 with two, three and four home threads, which is within the noise. With two, each
gateway added a helper. Three remain. More `--threads` add home threads only at one per four threads and eight cores, because the guest's
side of three threads is a limit on a large hypervisor. A choice by the load at the attach was not built: after a restart all volumes attach at once.

## Result

The old and the new gateway alternated in one cluster with the old servers.

| | Old | New |
|---|---|---|
| Eight NBD guests on one thread, closed loop | 140, 100, 168 | 199, 273, 281 |
| Twelve on one thread at 170: the worse second's p99, ms | 973, 638, 168 | 28, 3.8, 2.1 |
| Twelve on three threads, closed loop | 308, 233, 327 | 329, 439, 412 |
| The same with `--threads 12` | 306, 317, 339 | 329, 381, 388 |
| One vhost-user volume, four queues at depth 64 | 302, 256, 268 | 390, 307, 276 |
| Its read p99, ms | 4.0, 4.4, 4.4 | 1.9, 2.7, 3.1 |
| Four vhost-user volumes, 1 MiB reads, thousand per second | 7, 8, 8 | 7, 8, 7 |
| Their p99, ms | 10.0, 8.6, 8.8 | 12.8, 10.3, 11.2 |

The last two rows are the cost: large reads had gained a little from helpers on a full machine. At first a single request also took 90 µs
instead of 42 to 60 for two seconds after a load, until the slots had returned. They now return at once under a negligible load: 66 and 68 against 65 and 71.

On a 32-core AMD machine with three gateways, twelve guests on one thread had 51, 85 and 69 before, and 140, 130 and 149 after. Its host withheld up to
19 cores, so the even loads gave no result. In those the new gateway used more CPU time per I/O at the peak, 36 to 58 µs against 18 to 50. Withheld time
lengthens iterations while cores look idle, so spare threads may have started. That was not traced, and the policy does not account for it.

`bench/compare` at 70% reads on 12 cores then gave 293, 317 and 302, against 173, 264 and 238 for release 0.2.0, and 282, 297 and 300 for Vitastor. So there is
no regression, and twice Vitastor's rate is missed. The servers take two thirds of the 31 µs per I/O. The read p99 was 4.8 ms against 1.3, and 3.6 and 4.1
with `--spread never`, so helpers are at most a small part of it.

## The guest driver

Its six threads were 84% busy at the main job's peak, at 7.3 µs per I/O. libnbd 1.14 makes four receive calls for a read's reply. More threads
would take cores from the cluster, so the driver now parses the replies itself, and sends as before. Its CPU time at the peak fell from 0.56 to 0.60
of the gateway's to 0.37 to 0.40. In an open loop the gain is smaller, from 0.51 to 0.63 to about 0.5, because it mostly sleeps and wakes.

## What remains in a request

At the peak an NBD request took 13.2 µs in the gateway:

| | % |
|---|---|
| Sending to the servers, which on loopback includes their receive path | 23 |
| Receiving from the guest; sending to it | 14; 10 |
| Receiving from the servers; `epoll_wait` | 6; 2 |
| AES-GCM; CRC | 8; 2 |
| Kobalt's own code, in which no function has 1% | 31 |

There is already one receive and one send call per socket and iteration, and the executor and the queues allocate nothing per request. So batch
sizes decide, and nothing was cut here. Two attempts to enlarge them failed:

| | Without | With |
|---|---|---|
| Handle further events for up to 100 µs before sending: NBD | 271, 358, 311 | 313, 360, 345 |
| The same, vhost-user | 540, 524, 293 | 535, 310, 281 |
| Make each iteration last 40 µs: NBD | 432, 450, 423 | 471, 427, 391 |

The first row may be a gain, but it is smaller than the noise, and 40 µs had none.

In an open loop at 700 on 32 cores, the p99 was 4 to 650 ms in all variants, while the servers stayed at 12 to 16 threads and three to six cores were idle.
