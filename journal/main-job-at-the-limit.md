# The main job at its limit

The goal was a worst second's p99 of 20 ms through a server's loss at 80% of the peak. **It is not met where cores are slow.** This file has the table before and
after the work, and the comparison that undid part of it.

## Where the time goes

`bench/main_job` on a 32-core Intel Xeon virtual machine with nothing else running, one run per cell, with `schedstat` and `/proc/stat` sampled each second.
*Before* is fada2f11. *After* is 843970f9, which has the cheaper guest driver, and still the [balancing](gateway-balance.md) that was undone below. The machine's speed
varied by up to a factor of two within the two hours between them, so the difference is not a measured gain.

The limit is 32 cores divided by the CPU time of a probe plus that of the old guest driver. The probe has the same requests, with loopback TCP, AES-GCM, CRC32C and
tmpfs, but no index and no guest interface. It took 11, 108 and 20 µs per I/O, as medians of three runs, and the driver 7, 21 and 5.

| | 4 KiB, before | After | Mixed sizes, before | After | 40 servers, before | After |
|---|--:|--:|--:|--:|--:|--:|
| Limit, thousand IOPS | 1,750 | | 250 | | 1,240 | |
| Peak | 690 | 1,006 | 131 | 169 | 481 | 560 |
| µs per I/O at the peak: servers + gateways | 21 + 15 | 17 + 9 | 129 + 67 | 112 + 46 | 39 + 14 | 31 + 13 |
| Rate during the loss | 380 | 380 | 53 | 53 | 177 | 177 |
| Median; p99, ms | 0.17; 1.7 | 0.10; 0.6 | 0.33; 2.8 | 0.23; 2.1 | 0.21; 2.9 | 1.8; 3,423 |
| Worst second's p99, ms | 7.3 | 2.0 | 3.5 | 2.6 | 4.8 | 3,691 |
| Which second, and why | The first | The rebuild | The rebuild | The last | The rebuild | The host withheld up to all cores |
| Cores before the kill: servers; gateways; guests | 13; 9; 4.5 | 12; 9; 3.5 | 12; 7; 1.8 | 10; 7; 1.5 | 11; 8; 2.5 | 11; 6; 1.8 |
| Idle cores; threads waiting for one | 6; 0.1 | 8; 0.1 | 11; 0.1 | 14; 0 | 11; 7 | 7; 12 |
| From the kill to full redundancy, s; the limit is the delay of 5 | 10.1 | 10.9 | 10.1 | 10.4 | 8.9 | 10.0 |

Running time includes polling, which is why the cores in use hardly fall with the load. No time is on a disk. Before, the kernel had half of the samples at the 4 KiB peak,
and no function of Kobalt had 1%. One further run of fada2f11 at 380,000 had 889 ms before its kill. It was the machine's first, and was not traced.

## On slower cores

Those rates are only 37 to 55% of that machine's peak. On an AMD EPYC without AVX-512 they are 65 to 90%. Three alternating runs, both with the new guest driver:

| | 88a500fc | 94900ab7 |
|---|---|---|
| 4 KiB: peak, thousand IOPS | 279, 462, 493 | 480, 464, 491 |
| Worst second's p99 at 380,000, ms | 1,107, 1,745, 2,416 | 3,624, 4,429, 1,298 |
| Mixed sizes: peak | 60, 62, 70 | 60, 60, 72 |
| µs per I/O in the gateways | 157, 165, 148 | 129, 132, 116 |
| Worst second's p99 at 53,000, ms | 2,194, 132, 54 | 654, 1,503, 1,946 |
| 40 servers: peak | 254, 282, 268 | 249, 163, 243 |
| µs per I/O in the gateways | 33, 28, 30 | 36, 58, 40 |
| Worst second's p99 at 177,000, ms | 101, 277, 294 | **8,858, 8,858, 5,369** |
| CPU seconds that the host withheld in all three loads | 76, 9, 74 | 54, 105, 79 |

With 40 servers the new build fell behind before the kill in every run, also when the host withheld only 9 s, and its gateways used more CPU time per I/O.
The likely cause is the balancing: that load leaves about eight cores idle, which lets spare threads start, and each has its own 40 connections and smaller batches.
It was not traced. The balancing was undone, and with it the last change to the servers' loops.

The build without them was timed in the same way. It has no such backlog, uses 3 to 6% less CPU time per I/O by the medians, and shows no lower p99:

| | 88a500fc | eae2b8d8 |
|---|---|---|
| 4 KiB: peak, thousand IOPS | 459, 476, 474 | 472, 478, 503 |
| Worst second's p99 at 380,000, ms | 688, 1,678, 1,807 | 956, 2,684, 1,057 |
| Mixed sizes: peak | 70, 62, 68 | 68, 73, 71 |
| Worst second's p99 at 53,000, ms | 82, 4,826, 35 | 277, 67, 47 |
| 40 servers: peak | 263, 262, 270 | 274, 279, 292 |
| Worst second's p99 at 177,000, ms | 107, 264, 344 | 222, 176, 277 |
| CPU seconds that the host withheld in all three loads | 30, 171, 40 | 71, 53, 14 |

**The mistake was to tune on one machine.** Three changes to scheduling gained or seemed to gain on the Intel cores, which were shared with compilers. Two were in builds that lost on the EPYC, and the third
showed no gain. Only the changes that remove work stayed.

| Change | Gain alone | In the product |
|---|---|---|
| [Large writes by reference; fewer pieces and sends](gateway-bytes.md) | 15% at mixed sizes; 7 to 12% fewer sends with 40 servers | Yes |
| [Less work per write in the store](server-cpu.md) | 2 to 10% at 4 KiB | Yes |
| [Three home threads with `--threads 12`](gateway-balance.md) | Not timed alone | Yes |
| [Staggered rewrites in a snapshot rotation](snapshot-rotation.md) | A p99 of 7 to 122 ms instead of 1 s | Yes |
| [Balancing of gateway threads](gateway-balance.md) | Twice the rate if the busy guests share a thread | No |
| [Throttled wake-ups and short polls](polling-and-run-queues.md) | 14% with 40 servers on Intel, and a loss on AMD | No |
| [Paced epochs](epoch-pacing.md) | None shown | No |
| [An AES-GCM for VAES without AVX-512](gateway-bytes.md) | 15% at mixed sizes | No: it is not a library's |

## Beside Vitastor

`bench/compare` of fada2f11 on 12 of the Intel cores, while the others compiled, in two runs of 2 s on tmpfs: 1.21 times the rate of Vitastor 3.2.3 at 4 KiB with 70% reads, 1.26 at writes,
1.14 at mixed sizes and 0.89 at 1 MiB reads, with 3.4 times its read p99 at the peak. [The final build](../docs/reference/performance.md#against-vitastor) had 0.99, 1.24, 1.07 and 0.77 on the idle machine.
So the changes show no gain there, and the aim of twice its rate is missed. The two builds did not alternate, and Vitastor's own rate at 70% reads differed by a quarter.

## What stands in the way

- **The survivors' load.** At 80% of the peak, five of six servers run at 96% of theirs once the [third copy has returned](epoch-pacing.md). So the 20 ms needs a higher peak, and no pacing gives it.
- **The peak is a flat profile.** The kernel, the cipher and the checksums are 63% of the servers' time at mixed sizes. At 4 KiB the sizes of batches decide, and every added thread shrinks them.
- **The kernel queues woken threads beside idle cores,** [about 16% of them](polling-and-run-queues.md) with 40 servers.
