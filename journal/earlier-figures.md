# Figures of builds before release 0.3.0

The manual had these until release 0.3.0. A *development build* lies between release 0.1.0 and commit `b4cb834`, and has no commit of its
own; the backups' and the encryption's figures are of later ones. Most of the inferred bottlenecks turned out to be wrong.

## The role `gateway`

The checks take 0.21 to 0.24% of the CPU time of the servers and the gateway under 4 KiB I/O. That is the range of three
profiles by `bench/gateway_role --size 256M` of a development build, on one virtual machine.

## TLS

`bench/tls --repeats 3` runs the same verified loads on development clusters without and with TLS: one client thread,
three servers on tmpfs, 70% reads. These are the medians and ranges of three alternating runs, in IOPS, on an idle virtual
machine with 32 AMD EPYC cores without AVX-512.

| Load | TLS | Release 0.1.0 | Development build |
|---|---|---|---|
| 4 KiB, depth 128 | off | 212k (183k-225k) | 127k (120k-177k) |
| | on | 108k (94k-110k) | 100k (87k-101k) |
| 4 KiB, depth 1 | off | 20.3k (19.3k-21.4k) | 15.6k (14.0k-15.8k) |
| | on | 13.0k (10.2k-13.8k) | 14.2k (12.7k-14.7k) |
| 1 MiB, depth 8 | off | 1,327 (1,207-1,410) | 1,254 (1,234-1,423) |
| | on | 557 (525-599) | 750 (711-788) |

In those runs TLS costs 27 to 44% of the rate at 4 KiB and 41 to 46% at 1 MiB, which misses the targets of 15% and
20%. The journal has the profiles.

## Daily commands

`bench/daily_work` starts 400 servers on tmpfs, with 60,000 volumes of 14 snapshots. It kills a server and the leading
monitor, and then times the commands. These figures are from one run of a development build on one
virtual machine. Each command's is the slowest of three calls, with the start of the process.

| | Measured |
|---|---|
| The first `status` after the two kills | 4.6 s |
| `volume list --json`, with used space (target 2 s) | 0.55 s |
| `status`, `gateway list`, `snapshot list`; `volume info`, `rename`, `trash`, `restore`, `attach`, `detach` | 21 to 41 ms |
| `log --volume`; the whole `log --json` | 0.18 s; 2.0 s |
| `snapshot create` of four volumes on two clients; the longest I/O meanwhile | 0.14 s; 8.4 ms |
| `volume export - \| volume import -`, once | 442 MiB/s |
| `/status.json`; a search; the whole page with Chromium's start, once each | 12 ms; 3.5 ms; 0.82 s |

Each volume has only two blocks of data, so each server reports few of them. Larger volumes are on every server, and the
leader then adds up to 24 million counters for a listing; that is not measured. Neither is the page with 1,000 real
servers and 150,000 volumes. A snapshot can take a second longer, until each holder's next lease renewal.

## Snapshots

`bench/snapshots` starts six servers on tmpfs. These are the medians and ranges of what three runs of it
reported for release 0.1.0, on an idle 32-core virtual machine.

| | Measured | Target |
|---|---|---|
| Longest I/O during five snapshots of a 2 TiB volume at 20,000 IOPS | 2.6 ms (2.5 to 5.7); 4.0 without snapshots | 50 ms |
| `snapshot create` on that volume | 0.3 s (0.2 to 0.5) | |
| `volume clone` of it, process start included | 15 ms (14 to 19), and 20 KiB | 100 ms |
| Read IOPS under 30 snapshots that each changed 2% of the blocks | 97% of those under none (96 to 100) | 80% |
| 200 clones on one gateway read a 64 MiB template | 12,800 MiB in 2.1 s, of which the servers sent 514 MiB | |
| Import; sequential writes to one volume | 1,189 MiB/s (1,088 to 1,217); 1,115 (1,036 to 1,139) | 80% |
| Export; sequential reads of one volume | 1,714 MiB/s (1,681 to 1,855); 1,713 (1,638 to 1,767) | 80% |
| 10 s under limits of 5,000 IOPS and of 100 MiB/s, burst included | 5,099 IOPS; 102.0 MiB/s | within 5% |

## Backups

`bench/backup --volumes 300` uses incompressible data. These are the ranges of one run, in which six servers, MinIO and
the worker shared four cores of a busy virtual machine, on tmpfs. Bold figures miss their targets.

| | Measured | Target |
|---|---|---|
| One job, against plain uploads with the same concurrency | 243 to 262 MiB/s; **42 to 92%** | 80% |
| A restore | 378 to 431 MiB/s | |
| An unchanged 2 TiB volume, detached | 0.43 to 0.55 s | 1 s |
| The same, attached; the snapshot waits up to 1 s for the holder | **1.6 to 2.7 s** | 1 s |
| Attached volumes with 256 KiB changed in each | 39 a second, at which 60,000 would take 26 minutes | 1 hour |
| The worker's peak memory | 408 MiB | 1 GiB |
| Another volume's p99 during full backups | **1.6 to 2.2 times** that without | 1.5 |

## Encrypted disks

`bench/encryption --repeats 5` alternates between two clusters of three servers on tmpfs. The cost is the median loss of the pairs.
These figures are of a build with `-O1`, on three cores of a busy machine with VAES.

| Load, 70% reads | IOPS without | IOPS with | Cost | Servers' CPU per request, without and with |
|---|---|---|---|---|
| 4 KiB, depth 128 | 61.7k (55.4k-71.3k) | 62.2k (50.7k-69.9k) | 4% | 16.7 and 18.3 µs |
| 4 KiB, depth 1 | 13.6k (13.2k-15.7k) | 14.5k (12.5k-15.3k) | 7% | 60 and 63 µs |
| 1 MiB, depth 8 | 1,079 (847-1,290) | 1,015 (814-1,100) | 8% | 1,222 and 1,517 µs |

The targets are 5% of the 4 KiB peak and 15% at 1 MiB. The ranges are wider than that, so these runs do not show that they are met.
Where the servers' CPU is the limit, its increase of 10% and 24% would miss them.

## The management API

`bench/management_api --seconds 4` floods the leader's API from 128 TLS connections, while 200 gateways renew 5,000
leases. These are the ranges of three runs on a development build, with the whole cluster on tmpfs of one
virtual machine that also ran `bench/gateway_role`.

| Requests | Responses a second | Longest renewal |
|---|---|---|
| None | | 12 to 13 ms |
| Creations | 2,667 to 2,727 volumes, which is the token's limit with its burst, and up to 7,544 refusals | 40 to 52 ms |
| Lists of 1,000 volumes | 188 to 195 | 23 to 25 ms |
| With an invalid token | 2,088 to 2,182 | 12 to 16 ms |

## Migration

`bench/migration --directory /var/tmp --repetitions 3` runs an emulated guest that writes without a
break to a 2 TiB volume, and takes its longest request from QEMU's latency histogram. These figures
are from release 0.1.0, with six servers and three monitors on an idle 32-core virtual machine.

| Longest request | Median | Worst |
|---|---|---|
| No event | 3 ms | 4 ms |
| Source, while the destination starts (two handovers) | 35 ms | 39 ms |
| Destination, from the switch until the source has detached | 20 ms | 20 ms |
| Source, after the destination dies while it holds the volume | 3,810 ms | 3,820 ms |
| Gateway restart after `SIGKILL` | 1,010 ms | 1,010 ms |

## One volume through each interface

`bench/guest_speed --libblkio-fio PATH` measures one volume through each interface. These are medians of three runs of
a development build, with 4 KiB requests, TLS and six servers on tmpfs, on one 32-core virtual machine. The journal
has the details.

| Path | IOPS, 70% reads | Gateway's CPU time per I/O | Read at depth 1 |
|---|---|---|---|
| Release 0.1.0 through QEMU's NBD client | 21,000 | 44 µs | 290 µs |
| vhost-user with `--spread never` | 132,000 | 8 µs | 153 µs |
| vhost-user | 208,000 | 22 µs | 167 µs |

## The fault harness

`run --seconds 130 --tls` passes with seeds 80 to 83 on a development build, each on one
8-core virtual machine. Together they check 1.3 million requests, and the longest takes 13 s. Twelve runs of 120 s on another
such build, with a disk or empty-space procedure between all rounds and no forced forwarding, pass too. Their longest request takes 30 s.

The runs on separate machines used TLS and 600 requests per second on each of two to four volumes. None had a violation.
The first is of a development build, and the last two are of release 0.1.0.

| Run | Faults | Requests | Migrations, snapshots, forced attaches | Longest request |
|---|---|---|---|---|
| `recorder`, beside two `kobalt bench` at depth 32, with disks 53% full and `--index-cache 200K` | Power loss of all six servers, three times | 86,104, and 489,000 of `kobalt bench` | Not counted | 7.8 s |
| `recorder`, separate machines | Power loss of all six, 29 times, and of one, 12 times; 24 crashes of all gateways; a machine with a server and a monitor destroyed and replaced | 1,023,371 | 57, 70, 92 | 10 s |
| `recorder`, separate machines | 18 partitions of 12 to 35 s, four of them one-way; 5 periods with packets delayed by 6 or 10 s; one with lost, duplicated and reordered packets | 873,682 | 43, 36, 47 | 36 s |

The separate machines of release 0.1.0 were six 2-core virtual machines in three racks with a server each, three of them also
with a monitor and etcd, and a seventh with the gateways, joined as in deployment but without
systemd. In every run, the power loss drops unsynced buffered writes, but keeps direct ones and tears no 4 KiB block.
It therefore tests etcd and recovery, but hardly the engine's flushes, which the simulator tests.

## The simulator

These runs are of development builds.

| `--scenario` | `--seeds` | Failures |
|---|---|---|
| `random` | 100,800 | 0 |
| `directed` (139 of the scenarios) | 96 | 1 |
| `random_overloads` | 3,600 | 18 |

The seeds start at 1, and those of `random` cover 20 simulated days. Seed 88 of `share_link_with_bulk_guest` misses its
throughput target, and the overload failures exceed the limit on repeated work.

## A server's threads

Each of three servers has ten disks on tmpfs, TLS and a cold index. It stores every write and serves a third of the
reads. These are medians and ranges of three alternating runs of a development build on a
virtual machine with 32 AMD EPYC cores. CPU time is that of all three servers.

| Load | `--threads` | Guest IOPS | Ratio (target 3) | CPU per I/O |
|---|---|---|---|---|
| 4 KiB, 70% reads | 1 | 129,949 (128,511 to 137,902) | | 23 µs |
| | 4 | 452,432 (445,235 to 455,173) | 3.48 | 26 µs |
| Mixed sizes, 75% writes | 1 | 20,001 (19,387 to 20,998) | | 150 µs |
| | 4 | 56,002 (55,355 to 57,087) | **2.80** | 211 µs |
| 4 KiB at 2,000 IOPS | 1 | | | 186 µs |
| | 4 | | | **206 µs** |

Two targets are missed. At mixed sizes all four cores are busy, but each I/O costs 41% more. A quiet server should cost
no more than with one thread, and costs 11% more.

## A dead disk (`bench/disk_rebuild`)

The goal is eight times the speed of release 0.1.0 at a p99 under 20 ms.

| | Machine | From the fault to three copies | Worst second's p99 | The same before the fault |
|---|---|---|---|---|
| Release 0.1.0, two runs | A busy one with 32 cores | 178, 173 s | 4.2, 10 s | 18, 14 ms |
| A development build, three runs | One with 8 cores each | 13.6, 13.4, 13.9 s | **172, 80, 97 ms** | 10, 14, 9 ms |

The rebuild is about 13 times as fast, but the p99 misses its limit; the journal
has the trade-off. The two releases did not run side by side, so only their times compare, which the emulated disks and
the pacing determine.

## The storage engine, before the read index

Device reads and writes per request at depth 64 (4 for 1 MiB), background work included, on ext4 with a cache of 2% of the index. *Aged*
means overwritten twice by random 4 KiB writes. The first three columns are `--fill-percent` 47, 65 and 83. The last two are 70% full, with `--clone` and with `--written-percent 10`.

| Request | 50% full | 70% full | 90% full | Clone | 10% written |
|---|---|---|---|---|---|
| 4 KiB read, aged (target 2.0) | 1.95 | 1.96 | 1.97 | 1.96 | 1.97 |
| The same, Zipf | 1.75 | 1.75 | 1.74 | 1.74 | 1.75 |
| 4 KiB write, aged (target 1.2) | 1.18 | 1.18 | 1.18 | 1.19 | 1.19 |
| The same, Zipf | 1.13 | 1.13 | 1.12 | 1.11 | 1.05 |
| 1 MiB read, fresh | 2.0 | 2.0 | 2.0 | 37 | 2.1 |
| 1 MiB read, aged | 2.2 | 2.2 | 2.2 | 41 | 16 |
| Write of mixed sizes, after three such overwrites | 2.0 | 2.2 | 3.7 | 2.3 | 1.9 |
| 1 MiB read after those | 15 | 18 | 62 | 27 | 11 |
| Used space, relative to the data | 100.8% | 100.8% | 100.8% | 100.8% | 101.2% |

From 91% full on, a 4 KiB write takes 2.1. Under 14 snapshots (`--snapshots 14`), a 4 KiB read takes 1.98 and a 1 MiB read 21. With the whole
index cached, an aged 4 KiB write takes 0.31, and a 1 MiB read 250 until the compactor has run.

### Speed

Requests per second at 60% full, with release 0.1.0 in parentheses, from one run of each on an idle machine.

| Request | Disk, 2% cached | tmpfs, 2% cached | tmpfs, all cached |
|---|---|---|---|
| 4 KiB read, aged | 61,600 (58,500) | 208,000 (185,000) | 346,000 (343,000) |
| 4 KiB write, fresh | **44,200** (46,700) | 169,000 (101,000) | **316,000** (367,000) |
| 4 KiB write, aged | 41,400 (35,500) | 174,000 (82,700) | **263,000** (306,000) |
| Write of mixed sizes, aged | 19,200 (17,100) | 53,500 (30,300) | 60,400 (51,500) |
| 1 MiB read, aged | 3,117 (367) | 3,551 (1,671) | 1,643 (1,550) |
| 1 MiB write, fresh | **1,427** (1,896) | **2,989** (3,340) | 3,193 (3,013) |
| 1 MiB write, aged | 1,624 (1,238) | 3,285 (2,407) | 3,028 (2,560) |

The bold figures miss the target of being no slower than release 0.1.0, which did not hash what it wrote. That build lacks the
prefetch of written data. Performance has the figures of whole clusters.

## Overload

Two runs, each on an 8-core machine with several cases at once. Bold figures miss their targets.

| `--cases` | Result | Control | Target |
|---|---|---|---|
| `loss`: a server dies at 80% of the peak | 76, 77% of the peak; rebuilt in 23, 23 s; p99 **3.6, 3.7 s**; a quiet guest's 21, 36 ms | 75, 74%; 26, 23 s; 67, 79 ms | 95% of the control's rate; its times × 1.5 |
| `overloaded-loss`: the same at ten times the peak | Disks 92, **87%** used; 3.1, 2.4% duplicates; rebuilt in 19, 20 s; a quiet guest's p99 **3,490**, 37 ms | 92, 91%; **12, 12%**; 32, 32 s | 90%; 5%; four times the 8 to 9 s of `idle-loss` |
| `pause`: all servers, for 10 s at 70% | Normal after 13, 16 s, with a backlog of 13 s | | Within 5 s of the backlog's end |
| `burst`: twice the peak for 10 s | 9, 10 s, with a backlog of 13, 12 s | | The same |
| `slow-disks`: all ten times slower | **88, 83%** of their bandwidth | | 90% |
| `short-pause`: for 1 s \* | 4 s, with a backlog of 2 s | 1 s | As `pause` |
| `slow-replica`: one disk is 40% slower, and the gateway crashes \* | It lags by 0.1 s, and has all data within 1 s | | 1 s; 10 s after the lease |

\* One run, of another build. The quiet guest's 3,490 ms are not explained.

## A quiet guest of 1,000 IOPS

, and
has a p99 of 1.0 ms alone. One run on 32 cores:

| Neighbours | Quiet p99 | They get |
|---|---|---|
| Twenty with 1 MiB reads | **6.4 ms** | 95% of the disks' bandwidth |
| Twenty with 1 MiB writes | **8.1 ms** | **74%** |
| Twenty with 4 KiB writes | **8.3 ms** | **68%** |
| Twenty with block status; write zeroes | **8.9; 9.2 ms** | 28,900; 29,500 requests/s |
| One on its gateway thread with block status; write zeroes | **6.8**; 2.2 ms | 17,400; 10,600 requests/s |
| The same under `volume limit` | 1.2; 1.1 ms | 64; 51 requests/s |

## Full links

On full links:

| Beside | Release 0.1.0 | Development build | Alone | Measurement |
|---|---|---|---|---|
| 1 MiB reads on its hypervisor's link | 419 to 965 ms; 118 MiB/s | 9.8 to 12.3 ms; 106 to 112 MiB/s | 7 ms | Separate machines at 1 Gbit/s; p99 of the median second; three alternating runs |
| 1 MiB writes there | 930 to 1,114 ms; 40 MiB/s | 12.7 to 16.3 ms; **27 to 30 MiB/s** | 7 ms | The same. That build forwarded no write. |
| The same | | About 2 ms; 96 to 98% of the link | | Simulated: `share_link_with_bulk_guest` |
| Bulk guests that fill the servers' links | | 4 to 7 ms; 88% or more | | Simulated: `share_server_links_with_bulk_guests` |

Forwarding was not measured on separate machines. `bench/links` runs these cases, and a rebuild, on one machine.

Busy volumes get 20 to 28% of a disk each where 25% is equal, from 4 KiB to 4 MiB requests (`bench/overload --cases shares`). With replicas
2, 8 and 12 ms away, the median read takes less than 2.6 ms (simulated: `read_from_nearest_replica`).

## Against Vitastor

A development build and Vitastor 3.2.3 in the production profile. Each table is from one otherwise idle virtual machine with
**8 cores**, which the six servers, the gateway and fio share. Below 1, Kobalt is behind.

| On tmpfs | Kobalt | Vitastor | Kobalt, times better |
| --- | --- | --- | --- |
| 4 KiB, 70% reads, IOPS | 130k (117k-136k) | 83.4k (80.1k-85.1k) | 1.63 (1.37-1.63) |
| 4 KiB, 70% reads, CPU µs per I/O | 49.8 (48.1-53.9) | 86.7 (85.5-89.6) | 1.8 (1.59-1.8) |
| 4 KiB, 70% reads, p99 of reads, µs | 7960 (7310-8360) | 9500 (9110-9760) | 1.23 (1.09-1.3) |
| 4 KiB, 70% reads, p99 of writes, µs | 7240 (6520-7770) | 14k (13k-14.7k) | 2.04 (1.68-2.14) |
| 4 KiB, 70% reads, Zipf, IOPS | 140k (125k-143k) | 76.4k (73k-79k) | 1.83 (1.59-1.95) |
| 4 KiB writes, IOPS | 80.9k (80.8k-85.6k) | 72.8k (72.1k-76k) | 1.12 (1.11-1.13) |
| 4 KiB writes, CPU µs per I/O | 80.9 (76.9-81.2) | 103 (98.7-104) | 1.28 (1.27-1.28) |
| 4 KiB reads, IOPS | 195k (195k-201k) | 114k (108k-116k) | 1.75 (1.69-1.81) |
| Depth 1 read, µs | 264 (238-271) | 207 (194-212) | 0.787 (0.784-0.816) |
| Depth 1 write, µs | 242 (198-253) | 421 (415-523) | 2.1 (1.67-2.16) |
| 1 MiB writes, MiB/s | 1150 (1150-1160) | 1300 (1290-1310) | 0.886 (0.878-0.9) |
| 1 MiB reads, MiB/s | 3580 (3190-3810) | 4560 (4360-4770) | 0.8 (0.7-0.822) |
| 75% writes, mixed sizes, IOPS | 23.9k (22.7k-24.4k) | 31.6k (31.3k-33.1k) | 0.737 (0.724-0.756) |

| On disk | Kobalt | Vitastor | Kobalt, times better |
| --- | --- | --- | --- |
| 4 KiB, 70% reads, IOPS | 55.6k (52.8k-57.5k) | 31.8k (28.8k-33.6k) | 1.75 (1.57-1.99) |
| 4 KiB, 70% reads, CPU µs per I/O | 93.4 (91.6-97.4) | 136 (130-140) | 1.46 (1.33-1.52) |
| 4 KiB, 70% reads, p99 of reads, µs | 11.3k (9500-13.8k) | 2340 (1970-3000) | 0.174 (0.169-0.316) |
| 4 KiB, 70% reads, p99 of writes, µs | 15.7k (13.8k-16.9k) | 49.5k (43.8k-50.1k) | 3.16 (2.59-3.62) |
| 4 KiB, 70% reads, Zipf, IOPS | 66.7k (63.4k-68.1k) | 28.7k (27.3k-29.8k) | 2.32 (2.29-2.33) |
| 4 KiB writes, IOPS | 28.6k (28.1k-28.9k) | 9880 (8480-10.8k) | 2.89 (2.6-3.4) |
| 4 KiB writes, CPU µs per I/O | 151 (150-153) | 322 (294-331) | 2.13 (1.92-2.2) |
| 4 KiB writes, device operations | 3.88 (3.86-3.91) | 11 (10.8-11.2) | 2.82 (2.77-2.9) |
| 4 KiB reads, IOPS | 22.1k (21.7k-29.4k) | 56.1k (44.4k-71.5k) | 0.412 (0.395-0.49) |
| 4 KiB reads, device operations | 1.97 (1.97-1.98) | 1 (1-1) | 0.508 (0.507-0.508) |
| Depth 1 read, µs | 360 (329-397) | 225 (210-229) | 0.636 (0.568-0.637) |
| Depth 1 write, µs | 532 (520-562) | 609 (608-628) | 1.17 (1.08-1.18) |
| 1 MiB writes, MiB/s | 977 (694-1030) | 741 (431-815) | 1.32 (1.26-1.61) |
| 1 MiB reads, MiB/s | 954 (585-1090) | 1350 (1320-1510) | 0.722 (0.387-0.808) |
| 75% writes, mixed sizes, IOPS | 11.6k (11.2k-12.6k) | 7530 (7010-8060) | 1.49 (1.45-1.79) |

Device operations are per guest request, so one replica's write takes 1.29. With `--disk-mib 512 --fill-percent N`, on
another machine, aged 1 MiB reads on the disk were 0.78 (0.71-0.86) times Vitastor's at 50% full, and 0.84 (0.72-0.88) at
70%. With `--disk-mib 900` and another development build, they were 0.75 times at 83% of the usable space, and 0.63 at 89%, where one
disk had reached its limit. A rebuild of aged data took 26 to 28 device reads per MiB at 51% and 69% full, against 187 in
release 0.1.0 (one run each, from the device's counters; Vitastor's was not measured).

### One volume

With `--one-volume`, the four jobs share one volume of 2.4 GiB. This machine had another kernel, and slower wake-ups.

| On tmpfs | Kobalt | Vitastor | Kobalt, times better |
| --- | --- | --- | --- |
| 4 KiB, 70% reads, IOPS | 93.7k (91.7k-94.4k) | 81.1k (76k-81.5k) | 1.16 (1.16-1.21) |
| 4 KiB, 70% reads, CPU µs per I/O | 58.6 (58.5-58.9) | 87.5 (86.8-92.9) | 1.5 (1.48-1.58) |
| 4 KiB, 70% reads, p99 of reads, µs | 7700 (7700-8220) | 9500 (9110-9630) | 1.18 (1.16-1.25) |
| 4 KiB, 70% reads, p99 of writes, µs | 7050 (6980-7370) | 13.6k (12.8k-14k) | 1.84 (1.81-2) |
| Depth 1 read, µs | 440 (381-471) | 210 (199-230) | 0.488 (0.478-0.523) |
| Depth 1 write, µs | 526 (446-596) | 584 (559-704) | 1.25 (0.979-1.34) |

### Roofline

A probe, which is not in this repository, does only TCP, AES-GCM and tmpfs I/O for six servers. These are medians of three
runs that alternate with both systems on another 8-core machine, with another development build and `--disk-mib 768`:

| IOPS (CPU µs per I/O) | Kobalt | Vitastor | Probe with an index page per request | Probe without |
|---|---|---|---|---|
| 4 KiB, 70% reads | 103k (60) | 77k (91) | 277k (24) | 300k (21) |
| 4 KiB writes | 69k (94) | 66k (109) | 172k (37) | 214k (29) |

## Clones and thin volumes

`bench/thin_volumes` on a development build, through NBD. Cells have both of two runs.

| | Kobalt | qemu-nbd with a raw file |
|---|---|---|
| 1 GiB, all written: `qemu-img map`, s | 0.021, 0.021 | 0.020, 0.023 |
| `qemu-img convert` of it, s | 0.68, 0.85 | 0.67, 0.94 |
| 2 TiB with 100 MiB of data: `qemu-img map`, s | 0.98, 0.96 | 0.15, 0.15 |
| `qemu-img convert` of it, s | 2.2, 1.5 | 0.45, 0.45 |
| `export --since` of it, s | 0.63, 0.58 | |
| Flattening a clone of it, s | 0.77, 0.81 | |
| Discarding an empty 2 TiB, s | 0.41, 0.48 | |
| 4 KiB reads of a plain volume, IOPS | 113k, 92k | |
| The same of a new clone | 46k, 45k | |
| 512-byte writes to one block at depth 1, IOPS | 4,700, 3,300 | |
| The same at depth 16 | 57k, 43k | |

## Missed targets, with inferred bottlenecks

Ratios are to Vitastor. The bottlenecks are inferred from the figures above and the
gateway's roofline, and were not each profiled.

| Target | Measured | Likely bottleneck | Next step |
|---|---|---|---|
| tmpfs, 70% reads: 2 times, at half the CPU time and half the p99 | 1.6 times, at 0.56 of the CPU time; the reads' p99 is 0.81 | CPU time: an index page for nearly every read, and TLS | Fewer hand-offs between a server's threads |
| tmpfs, writes: 2.5 times | 1.1 | The client encrypts and sends each write three times. | Larger batches per connection |
| tmpfs, mixed sizes: 2 times; 1 MiB reads: level | 0.74; 0.80 | Encryption, checksums and the gateway's copy | Decrypt reads into the guest's memory |
| Disk, 70% reads: 2 times; writes: 3 times, at 1.2 operations per replica | 1.75; 2.9, at 1.29 | Two device operations per read, which also makes reads alone 0.41 times | A larger index cache |
| Disk, aged 1 MiB reads: 0.9 times | 0.63 to 0.84 | As on tmpfs | As on tmpfs |
| Disk, depth 1: reads level, writes half | 1.6 and 0.85 times as long | A read waits for its index page and then for its data, and the gateway adds two wake-ups. | Read both in parallel; poll the guest's queues |
| One volume: 2.5 times, at half of the CPU time and 1/3 of the latency | 1.16 times, at 0.67; reads 2.0 and writes 0.8 times as long | Helper threads make smaller batches; wake-ups at depth 1 | Give each guest queue its own thread |
| One libkobalt thread at 4 KiB: no slower than release 0.1.0 | 0.6 of its rate without TLS, 0.92 with it | Hand-offs between a server's loops, and smaller batches in the client | Profile both versions side by side |
| TLS costs 15% of a client thread's rate at 4 KiB, and 20% at 1 MiB | 27 to 44%, and 41 to 46%. With AVX-512, 23%, and 6 to 18% | A write is encrypted three times, probably without vector AES where AVX-512 is missing. | A cipher library with VAES for AVX2; decrypt into the frame's buffer |
| A clone's reads: 80% of a plain volume's | 40 to 48% in a new clone's first 3 s | Each miss is copied into the origin cache, and an origin's reads stay on one thread. | Cache a block only at its second read |
| `qemu-img` within 1.5 times qemu-nbd's time | Met for a full volume. On the sparse one, 6.4 times for `map` and 3.3 to 4.8 for `convert` | Each of QEMU's serial block status requests queries the servers. | List the following ranges ahead |

## `bench/failures`

The limit is a p99 under 20 ms in the worst second, with no I/O over 100 ms. The five cases that ran on 32 cores
meet it. **On eight cores, most cases miss it.** No run had an I/O error, a wrong read or a lost write. Scaling has the
losses of a server, a disk and a rack on 12 and 100 separate machines. All figures on this page are of
development builds.

One run of `bench/failures --short --size-divisor 2` on an otherwise idle 32-core AMD EPYC virtual machine gave these
latencies, in milliseconds. It rebuilt at **88** MB/s per survivor in `6/kill/4k`, and at **119.9** in `6/kill/mixed`.

| Case | Thousand IOPS | Control | Healthy | p99 | Affected | Longest I/O |
|---|--:|--:|--:|--:|--:|--:|
| `6/kill/4k` | 116 | 3.0 | 6.6 | 10.2 | 10.7 | 21 |
| `6/kill/mixed` | 26 | 4.6 | 11.8 | 12.6 | 13.9 | 26 |
| `6/pause/4k` | 116 | 3.0 | 16.3 | 8.1 | 8.7 | 18 |
| `6/cut-off/4k` | 116 | 3.0 | 18.4 | 8.7 | 8.9 | 20 |
| `6/cut-off/mixed` | 26 | 4.6 | 12.1 | 10.2 | 10.7 | 21 |

The same command ran each of the following cases three times, on different 8-core AMD EPYC virtual machines.
All servers, gateways and guests share those cores. Each cell lists the three runs. Latencies are in milliseconds, and
**bold** ones miss the limit. The benchmark defines the cases and columns. Except for `packet-loss`, the
build had a 20 ms minimum for TCP's retransmission timeout, which the release does not set.

| Case | Thousand IOPS | Control | Healthy | p99 or affected, whichever is higher | Longest I/O |
|---|---|---|---|---|---|
| `6/kill/4k` | 49, 52, 47 | 4, 4, 5 | 14, 15, 14 | **45**, **132**, **86** | 76, **164**, **113** |
| `6/kill/mixed` | 11, 12, 10 | 4, 4, 4 | 37, 49, 18 | **33**, **69**, **29** | 70, **164**, 71 |
| `6/pause/4k` | 49, 52, 47 | 4, 4, 5 | 56, 60, 39 | **26**, **453**, **21** | 64, **488**, 37 |
| `6/cut-off/4k` | 49, 52, 47 | 4, 4, 5 | 56, 107, 50 | **42**, **252**, **32** | 77, **275**, 50 |
| `6/cut-off/mixed` | 11, 12, 10 | 4, 4, 4 | 44, 67, 27 | **35**, **520**, **26** | 53, **751**, 64 |
| `6/slow/4k` | 49, 52, 47 | 4, 4, 5 | 45, 58, 62 | 15, **42**, 15 | 37, 65, 32 |
| `6/slow/mixed` | 11, 12, 10 | 4, 4, 4 | 11, 26, 8 | 19, **25**, 15 | 41, 96, 39 |
| `6/packet-loss/4k` | 73, 34, 38 | 147, 82, 73 | 10, 13, 41 | 10, 17, **46** | **127**, **216**, 89 |
| `6/attach/4k` | 49, 52, 47 | 1, 1, 4 | 8, 14, 11 | 12, 17, 14 | 24, 33, 26 |
| `6/trim/4k` | 49, 52, 47 | 4, 4, 5 | 15, 20, 15 | 11, **27**, **26** | 23, 47, 48 |
| `6/export/4k` | 49, 52, 47 | 4, 4, 5 | 12, 21, 13 | 18, **80**, **40** | 48, **109**, 74 |
| `6/drain/4k` | 45, 115, 53 | 6, 2, 4 | 18, 8, 13 | **56**, **23**, **48** | 94, 51, 69 |
| `6/absence/4k` | 45, 115, 53 | 6, 2, 4 | 15, 6, 11 | **96**, 8, **36** | **141**, 21, 58 |
| `6/second-failure/4k` | 45, 115, 53 | 6, 2, 4 | 31, 9, 8 | **201**, **206**, **461** | **237**, **340**, **479** |
| `6/snapshot-deletion/4k` | 45, 115, 53 | 6, 2, 4 | 56, 16, 65 | **671**, **222**, **671** | **809**, **255**, **687** |
| `6/dead-disk/4k` | 45, 115, 53 | 6, 2, 4 | 21, 6, 11 | **61**, **39**, **155** | 83, 53, **170** |
| `6/hung-disk/4k` | 45, 115, 53 | 6, 2, 4 | 12, 8, 13 | **40**, **29**, **20** | 58, 52, 36 |
| `40/pause/4k` | 26, 20, 23 | 3, 7, 6 | 36, 34, 31 | **386**, **528**, **403** | **449**, **614**, **445** |
| `40/kill-rack/4k` | 26, 20, 23 | 3, 7, 6 | 22, 41, 35 | **185**, **1913**, **604** | **265**, **1944**, **621** |
| `40/kill-rack/mixed` | 5, 5, 6 | 8, 23, 26 | 36, 122, 39 | **319**, **1409**, **113** | **652**, **1739**, **299** |
| `6/disk-bound/4k` | 44, 33, 44 | 6, 7, 8 | 19, 22, 22 | **31**, **239**, **78** | 57, **271**, **101** |
| `6/disk-bound/mixed` | 5, 5, 5 | 2, 3, 3 | 19, 17, 18 | **28**, **61**, **28** | 97, **108**, 79 |

| Figure | Measured | Limit |
|---|---|---|
| Rebuild rate per survivor in `6/kill/4k`; in `6/kill/mixed`, MB/s | **21, 22, 35**; **25, 19, 60** | 120 or more |
| The same in `40/kill-rack/4k`; in `40/kill-rack/mixed` | **12, 6, 8**; **8, 8, 10** | 120 or more |
| Second failure: stalled partitions | 0, 0, 0 | 0 |
| 10 s absence: bytes transferred over an estimate of the bytes missed | 1.6, 1.4, 1.5 | 2 or less |
| 10 s absence: from the restart until every partition counts in quorums, s | **11.4**, 2.1, 6.6 | 10 or less |

`6/start-together/4k` needs more than eight cores: in one run there, the new clients waited 12 s. `400/expansion/4k`,
`1000/attach/4k`, `6/unpaced/4k` and the cases that `--short` leaves out have no current figure. Neither has the count of
degraded partitions during a drain, whose limit is 0.

### Where the limits are missed

The bottlenecks are inferred from the timelines and the control. No profile has confirmed them.

| Cases | Bottleneck | Next step |
|---|---|---|
| All | The processes compete for eight cores. Without any fault the p99 is often at the limit, and several times the control's. | Run the other cases on 32 cores too. |
| `snapshot-deletion` | The 112 deletions run together, and so do their command processes. In the run that was examined, one second is slow. | Separate the commands' CPU time from the servers' merging of layers, and pace the latter. |
| `packet-loss` | A lost last packet waits for TCP's timeout of 200 ms. A 20 ms timeout gave 22 to 59 ms, but hid lossy links from the probes. | Shorten it on the connections that carry data only. |
| `export`, `trim` | The neighbour's client takes cores from the guests' gateways. | Run it on another machine. |

### A lost site

`sudo bench/failures '6/kill-site/4k'` kills one of three sites under half of the peak. Its longest I/O, whose limit
is 100 ms, **has no valid measurement yet**. In the simulator, no operation takes over 100 ms.

### Stalls

`sudo bench/failures 'stall/*'` runs sequences of faults that leave a quorum, and checks the
no-stall rule. These figures are from one run on an 8-core virtual machine.

| Case | Figure | Measured | Limit |
|---|---|--:|--:|
| `two-restarts` | Longest write | 1.3 s | 3 s |
| `reconciliation` | Longest first read of a chunk after a gateway's crash, with a server paused | 11 ms | 100 ms |
| `failover` | From a gateway's crash after a monitor failover to the next write | 0.12 s | 1 s |
| `forced-attach` | The same after a forced attach | 0.13 s | 1 s |
| `forgotten-connections` | Longest write | 370 ms | 500 ms |
| `corrupted-packets` | Longest write | 33 ms | 500 ms |
| `snapshots` | A snapshot of a mostly empty 2 TiB volume after a gateway's crash | 0.3 s | 2 s |
| | The same with one of six servers down | 2.5 s | 15 s |
| | Chunks sealed per second | 103,000 | 20,000 or more |
| | Until the command fails if the holder is dead | 7.7 s | 10 s |
| `snapshot-at-400` | The snapshot with one of 400 servers down, in three runs on one 32-core machine | **3.4, 5.6, 6.0 s** | 2 s |

In the last case all 400 servers share that machine, whose host withheld a fifth of the CPU time. Its 3,900 seals would
take 40 ms at the rate above, so the time is spent elsewhere, possibly on connections and listings. The next step is to
time those separately.

## The storage engine's memory and restart

```sh
disk-store-bench /dev/shm/bench --size 36GiB recovery --chunks 8192 --chunk-blocks 1024 --cache 64KiB
```

The memory beside the index cache, on a disk that is about 85% full. The target is 100 MiB per TB. Sparse chunks can miss it,
because every chunk keeps at least 60 bytes in memory. The figures are upper bounds: they were measured with a table that packs
chunks only beyond 129 MiB per TB.

| Every chunk has | `--size`, `--chunks`, `--chunk-blocks`, other options | Per chunk | Per TB of disk |
|---|---|---|---|
| All blocks | 36GiB, 8192, 1024 | 483 bytes | 98 MiB |
| Those, and 14 snapshots of 10 blocks | 41GiB, 8192, 1024, `--snapshots 14` | 937 bytes | 166 MiB |
| Those, and 255 snapshots of 10 blocks | 16GiB, 1024, 1024, `--snapshots 255` | 1,390 bytes | 79 MiB |
| 10% of its blocks | 45GiB, 100000, 102 | 92 bytes | 183 MiB |
| Those, and 14 snapshots of one block | 10GiB, 20000, 102, `--snapshots 14 --snapshot-blocks 1` | 182 bytes | 325 MiB |
| 1% of its blocks | 10GiB, 200000, 10 | 71 bytes | 1,260 MiB |

### Restart after a crash

```sh
disk-store-bench /dev/shm/bench --size 3725GiB recovery --chunks 770000 --cache 100MiB \
  --snapshots 2 --snapshot-blocks 1 --overwrites 1200000 --passes 6
disk-store-bench /dev/shm/bench --size 931GiB recovery --chunks 192000 --cache 25MiB \
  --snapshots 2 --snapshot-blocks 1 --overwrites 700000 --disks 10
```

| Disks | Layers of chunks | Log replayed | Time |
|---|---|---|---|
| One, with the chunks of a full 4 TB disk, at six points of the checkpoint cycle | 2.3 million | 0.5 to 1.0 GiB | 4.3 to 10.8 s |
| Ten at once, each with a quarter of those | 5.8 million | 3.6 GiB | 6.0 s |

Four times the second row gives 24 s for a full 40 TB server with a core per disk. The target is 30 s. The machine was busy, the log was on
tmpfs, and each layer had one block, so the bitmap was nearly empty. Further snapshots are in layer pages, which a restart does not read.

## Faults of links

On six separate virtual machines with a round trip of 3 ms, TLS, five gateways and a `rebuild_delay` of 20 s, one run
of a development build gave these times. Two clients each ran `kobalt bench --rate 2000`, with no error. `ok-to-stop` refused in every case.

| Fault of one server | Named after | Gone from status after its end | Longest I/O |
|---|---|---|---|
| Cut off from all hypervisors | 10 s | 5 s | 97 ms |
| Cut off from one peer | 8 s | 3 s | 39 ms |
| 100 ms late | 6 s | 1 s | 95 ms |
| Loses 5% of its packets | 7 s | 9 s | 84 ms |
| Link down for 8 s of every 10 | 2 s; replaced after 46 s | | 87 ms |

In another run, two servers joined while cut off from the hypervisors. Status named both within 10 s, and they received
no partition until the links were restored.

## On 12 and 100 separate machines

Each machine has a server, a gateway and 60 guests, with TLS, aged volumes and two emulated disks that are half full.
The machines form five racks. The control sends the same requests to servers that store
nothing. Faults occur at half of the peak, one after the other. Percentiles are those of all guests' requests together.

The machines were 8-core virtual machines on shared hosts. **The network was slow:** a tunnel on each machine's own
cores, with a round trip of 3 ms or more. Speeds vary between runs, and processors by up to a factor of two. Each size
ran once, on its own development build, with a 20 ms minimum for TCP's retransmission
timeout that the release does not set. No guest reported an error or a wrong read. One of the 100 machines was lost afterwards, with
its results.

| | Limit | 12 servers | 100 servers |
|---|---|---|---|
| Peak IOPS per server, 4 KiB (control) | | 13,000 (11,800) | 8,400 (9,100) |
| Its ratio to the control's, as a share of that at 12 | 85% | | **83%** |
| Peak IOPS per server, mixed sizes (control) | | 2,400 (2,800) | 1,900 (2,400) |
| Servers' CPU per I/O at 5,000 IOPS each (control) | 1.5 times | **149** (40) µs | **123** (36) µs |

The worst second's p99 should stay within 1.5 times the control's. Times are in milliseconds.

| | 12 servers: p99 | Control | Longest I/O | 100 servers: p99 | Control | Longest I/O |
|---|--:|--:|--:|--:|--:|--:|
| 5,000 IOPS per server | 31 | 37 | 69 | 60 | 60 | 252 |
| Half of the peak, mixed sizes | 48 | 36 | 369 | **48** | 31 | 2,483 |
| Half of the peak, 4 KiB | 30 | 32 | 120 | **76** | 49 | 377 |
| A server is killed | **96** | 32 | 294 | 39 | 49 | 319 |
| A disk dies | **264** | 32 | 428 | 41 | 49 | 256 |
| One or five servers join | 30 | 32 | 92 | 40 | 49 | 386 |
| A rack is killed | **130** | 32 | 394 | **789** | 49 | 2,953 |

At 100 servers, redundancy returned 10 s after the server's loss and 9 s after the disk's. The expansions, and the
rack's rebuild at 100, had not ended when their phases did, after 18 and 43 s. The bottlenecks below are inferred.

| Miss | Bottleneck | Next step |
|---|---|---|
| A rack; one server of 12 | The seconds in which the moves begin and commit, as on one machine. After the rack's loss at 100, the p99 is 28 to 38 ms until then, over 100 ms for five seconds, and then 28 to 56 ms. | Spread the rows over more epochs, and keep replicas current across them. |
| A disk at 12 | Nearly all slow requests were those of the disk's own machine, where the benchmark frees the disk's 1.5 GiB of memory. | Fail the disk without freeing it. |
| The p99 without a fault, and the peak, at 100 | Each is within 5% of its limit, which one run on these machines cannot resolve. The peak is that of six guests with 16 requests each, so it follows the round trip. | Repeat with real network interfaces. |
| CPU per I/O | Requests arrive one at a time, so each write pays for a whole commit. The emulated disks also add a timer's wake-up per operation, which the control lacks. | Measure on real disks, and then profile. |

## `bench/scale` on one machine

![Latency during membership changes and power cuts, memory by chunks, and peak by servers, of release 0.1.0](scaling.png)

An otherwise idle 32-core AMD EPYC virtual machine with 125 GiB, authenticated loopback TCP without TLS,
and sparse files on tmpfs, so no figure includes the time of a real disk. Each figure is from one run. Those of
the connections, the catalog and the gateways are of development builds, and the others of
release 0.1.0.

### Servers and maps

Racks have 20 servers. The load is 20,000 verified IOPS of 4 KiB, 70% reads, open loop, from eight
clients, and each server holds about 48 MiB.

| | Limit | 400 servers | 1,000 servers |
|---|---|---|---|
| Start until healthy | 60 s | 17 s | 33 s |
| Memory of the largest server (mean) | 24 MiB | 20.6 (18.0) MiB | 19.8 (17.3) MiB |
| Idle CPU over 20 s, with monitors and etcd | 2 cores | 0.77 | 1.16 |
| Worst second's p99 (longest I/O), no change | 20 ms | 6.4 (14) ms | 1.3 (8) ms |
| while a server is lost and rebuilt | 20 ms | 5.1 (13) ms | 1.3 (7) ms |
| while a rack is lost and rebuilt | 20 ms | **26** (54) ms | 8.3 (22) ms |
| while 20 servers are added | 20 ms | 14 (37) ms | 5.6 (17) ms |
| p99 of the lost server's partitions, whole run | | 9.7 ms | 2.0 ms |
| From the commit of an epoch to the last server | 1 s | 0.16 s | 0.34 s |
| Full map | 512 KiB | 273 KiB | 355 KiB |
| Delta for one lost server | 16 KiB | 5.0 KiB | 2.4 KiB |
| Planning a new map and then a loss | 1 s | 0.20 s | 0.14 s |
| CPU time that the host withheld | | 5% | 0% |

- The start includes a comparison of all replicas, which servers
  [spread over time](../docs/internals/replication.md#r11-repair): 25 s at 1,000 servers.
- Memory counts 10.5 MiB of program and libraries in every server, although they share them.
- The latencies need free cores. They exceed the limit if other work occupies half of the machine.
- The load's first two seconds, in which the clients connect to every server, belong to no figure.

### A power cut

Every process of a cluster with TLS and default settings is killed, loses its runtime directory, and starts again: once on
all cores, and once on a quarter of them. Each server then compares its copies with about 330 peers. It
[slows down on busy cores](../docs/internals/replication.md#r11-repair). The limits are 60 s until health is `ok` on all cores, no moved
partition, and no disk that is called slow. One run of a development build with 1,000 servers on 32 cores took **72 s**, and met the other two.

### Volumes and clients

400 servers. Each of the 25,000 clients is the controller that `libkobalt` wraps, with its own copy of
the map, its own attachment, lease renewals, connection state and retries. The 625 clients of a process
share its thread and one socket per server and monitor, through a relay that forwards each request
unchanged. So the monitor sees every request, but only 40 client connections.

| | Limit | Measured |
|---|---|---|
| Creating 60,000 volumes, 256 at a time | 60 s | 3.1 s |
| Listing them | 2 s | 0.6 s |
| Attaching 25,000 clients at once, with the leader killed halfway | 60 s | 19 s |
| Volumes, holders or generations lost in that failover | 0 | 0 |
| The leader's traffic at 250, 2,500 and 25,000 IOPS | constant | 2.1, 2.1 and **3.0** MiB/s |
| Memory of the largest server at the end | | 24.7 MiB |

No I/O causes a message to a monitor. The bytes still grow, by 43% for 100 times the I/O, because
heartbeats and lease renewals carry statistics that omit idle volumes and empty latency buckets. Their
size has a bound that does not depend on the rate. Sending them every few renewals would shrink it.

Then, at 25,000 IOPS with half writes, a server is cut off from everything but a tenth of the clients,
and replaced. Those clients reach every server, but are denied the new map for 10 s. Afterwards the
server returns, new clients read every block, and a scrub compares the replicas.

| | Limit | Measured |
|---|---|---|
| Outdated writes that the deposed server accepted | | 43 |
| Outdated requests that the other servers refused | | 870,578 |
| Writes acknowledged with the outdated map | 0 | 0 |
| Stale or wrong reads, in a history of 1,038,372 operations | 0 | 0 |
| Blocks that differ between replicas | 0 | 0 |

### Catalog

150,000 volumes of 14 snapshots, with 62,500 attachments on 2,500 emulated gateways. A rotation creates
one snapshot of every volume and deletes the oldest, with 128 commands pending. These figures are from
one run on an 8-core virtual machine.

| | Limit | Measured |
|---|---|---|
| The leader's thread, at 2,500 renewals/s | 50% | 24% |
| Rotation | 600 s | 69 s |
| Longest command and renewal during it | 250 ms | 148 and 175 ms |
| The leader's memory | | 907 MiB |
| etcd's memory and database | 2 GiB each | 288 and 51 MiB |
| First command after the leader is killed | 5 s | 1.8 s |

### Gateways

2,500 gateways without volumes run the product's own reporting code against 20 servers, with TLS. These figures are
from three 8-core virtual machines.

| | Limit | Measured |
|---|---|---|
| The leader's thread for [link reports](../docs/operate/monitoring.md) and echoes | 10% | 2.6, 3.7, 3.1% |
| The same with the polls for commands and keys | | 12, 20, 15% |
| False findings | 0 | 0 |
| Until status names a server that they cannot reach | 30 s | 15, 17, 17 s |

### Connections

One server has 19,000 connections, under a limit of 20,000 descriptors. Each must authenticate, and
complete a map request and a verified read. The clients share one address, so they run in a network
namespace with all source ports and without `TIME_WAIT`.

| | Limit | Measured |
|---|---|---|
| The server's memory per connection, without the kernel's | 8 KiB | 6.1 KiB |
| The same after all have reconnected | 8 KiB | 7.0 KiB |
| Connecting all at once | | 2.2 s |
| Reconnecting all at once | survives | 2.6 s |
| A guest's worst-second p99 meanwhile (without a storm) | 20 ms | 9.2 (0.9) ms |
| A guest's worst-second p99 while all close at once | | 5.1 ms |
| Killing the server, and restarting it while all reconnect | survives | 3.1 s |
| CPU per read of one block, at 5,000 a second on 1,000 connections, over a server that stores nothing | 1.5 | 1.47 (51 against 35 µs) |

These are from one run with TLS. Two other runs gave 1.46 and 2.08 for the last row. A second server is paused while the guest is
measured, so that each of its writes waits for the server under the storm.

### Large disks

Three servers with ten sparse 4 TB disks each, and one block in every chunk of four 2 TiB volumes.

| | Limit | Measured |
|---|---|---|
| Memory with 0.5, 1.0, 1.6 and 2.1 million chunks | | 181, 333, 482 and 634 MiB |
| Memory per full TB, extrapolated ([sparse volumes need more](../docs/internals/storage-engine.md#memory)) | 100 MiB | 98 MiB |
| From a crash until the server serves (counts in every quorum) | 30 s | 4.5 (5.7) s |
| Attach and first read, after a detach | 1 s | 18 ms |
| The same after a client crash (the read alone) | 1 s + lease wait | 2.8 s (1 ms) |

The 98 MiB are the fitted 302 bytes per chunk, plus a computed 29 MiB for the allocation bitmap of a
full disk. The index cache is extra, and so are the layers of snapshots.

### Extrapolation

For servers with 40 TB and 5,000 guest IOPS each. *Measured* figures come from the runs above.
*Extrapolated* ones scale those linearly, and *computed* ones follow from the design. Nothing was
measured on more than 100 separate servers, on real disks, or with more than 25,000 clients.

| | 400 servers, 25,000 clients | 1,000 servers, 62,500 clients |
|---|---|---|
| Server memory when full, with a 1 GiB index cache | 4.9 GiB, extrapolated | the same |
| Server CPU at 5,000 IOPS | 0.6 cores, measured at 100 servers | the same |
| Server network, guest payload | 150 Mbit/s in and 115 out, computed | the same |
| Restart of a full server after a crash | 21 s plus disk reads, extrapolated | the same |
| Descriptors per server or monitor, at most | 26,000, computed | 65,000, computed |
| Leading monitor, CPU | 0.5 cores, measured | 1.2 cores, extrapolated |
| Leading monitor, traffic | 3 MiB/s, measured at one I/O per client and second | 8 MiB/s, extrapolated |
| Leading monitor, memory after all attach at once | 0.3 GiB, measured | 0.7 GiB, extrapolated |
| Maps sent when all clients attach at once | 6.5 GiB, computed | 21 GiB, computed |
| Time for that | 19 s, measured | 48 to 62 s, extrapolated |
| Memory per client | 2.2 MiB, measured | 2.2 MiB, extrapolated |
| An epoch reaches every server | 0.16 s, measured on one machine | 0.34 s, measured on one machine |
