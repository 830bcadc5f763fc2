# Against Vitastor after the read index and the new thread rule

These runs only looked for the largest gaps. They are single runs of 2 s on a virtual machine with 32 Intel cores, with priority over
compilers that kept its load near 100. One cell changed from 0.58 to 1.00 when it was repeated, so they are not figures for the documentation.

```sh
bench/compare --systems kobalt vitastor --vitastor PREFIX mon/mon-main.js --tmpfs-osd PROGRAM \
  --seconds 2 --repetitions 1 --media tmpfs --disk-mib 512   # or --media disk --disk-mib 256
```

- The peer was 3.2.3, built without RDMA, with the newest available json11 and cpp-btree, and its file I/O inline on tmpfs.
- **Kobalt ran through NBD**, because libblkio was not available. Earlier comparisons used vhost-user-blk, whose client side is [cheaper](small-io-cost.md#where-the-time-goes).
- Both systems could use all 32 cores. The gateway's changes to its threads were not yet included.

| Times Vitastor | tmpfs | Goal | Disk | Goal |
|---|---|---|---|---|
| 4 KiB, 70% reads; with Zipf | 0.69; 1.28 | 3 | 1.42; 1.27 | 3 |
| 4 KiB reads | 1.21 | 4 | 0.58, and 1.00 (0.95 to 1.07) in four further runs at 30% full | 95% of the device |
| 4 KiB writes | 1.03 | 2 | 1.63 | 4 |
| Mixed sizes | 1.39 | 1.8 | 1.41 | 2.5 |
| 1 MiB reads; writes | 0.68; 1.10 | 1.3; 1.5 | 0.99; 1.07 | |
| Depth 1, read; write | 0.84; 2.36 | 1; 1.5 | 0.92; 1.78 | 1; 1.5 |
| The reads' p99 at 70% reads, each at its own peak | 0.27 | 2 | 0.96 | 1 |

A read from the disk takes one device operation in both systems. CPU time depends less on the machine's load. In µs per I/O on tmpfs, servers + client:

| | Kobalt | Vitastor |
|---|---|---|
| 4 KiB reads | 13.8 + 20.2 | 15.2 + 13.5 |
| 4 KiB, 70% reads | 27.2 + 24.9 | 22.6 + 13.6 |
| 4 KiB writes | 45.6 + 34.1 | 43.0 + 16.9 |
| 1 MiB reads | 955 + 957 | 634 + 377 |

So Kobalt's servers, with TLS and checksums, cost about as much as the peer's without them, and the larger gap is on the client's side.
At this cost per I/O, three times the peer's rate is out of reach on equal cores. [The servers' profile](server-threads.md#what-is-left) is flat.

## Encryption at rest

Six servers and 36 guests on an idle AMD machine, three runs of 1.5 s on one cluster without `--encrypt` and then three on one with it:

| | Without | With |
|---|---|---|
| 4 KiB, 70% reads, thousand IOPS | 325, 292, 302 | 318, 296, 320 |
| ... the servers' CPU time, µs per I/O | 41, 46, 40 | 44, 48, 43 |
| 1 MiB reads, likewise | 2,080, 2,382, 2,306 | 2,169, 2,482, 2,504 |
| 1 MiB writes, likewise | 7,003, 6,976, 7,055 | 7,605, 7,926, 7,803 |
| 1 MiB writes, median latency of the closed loop, ms | 14.9, 14.9, 14.9 | 15.5, 15.7, 16.0 |

The loss at 4 KiB is within the noise of 10%, so these runs cannot confirm the goal of 5%. At 1 MiB the servers use 6% more CPU time for reads and
11% more for writes. On the Intel machine the cipher had 6% of the servers' samples at 4 KiB, 15% for 1 MiB reads and 18% for writes.

## Through vhost-user, on contended cores

Three alternating runs of `61ef8be4` on 12 cores. Other work was meant to stay off those cores and did not, as the times at depth 1 show.
So this table only bounds the ratio at 70% reads: it is nearer to 1 than to the goal of 3.

| On tmpfs | Kobalt | Vitastor | Kobalt, times better |
| --- | --- | --- | --- |
| 4 KiB, 70% reads, IOPS | 100k (70.3k-107k) | 78.9k (72.9k-116k) | 0.965 (0.92-1.27) |
| 4 KiB, 70% reads, CPU µs per I/O | 69.6 (68.4-78.3) | 87 (74.9-88.5) | 1.13 (1.09-1.25) |
| 4 KiB, 70% reads, p99 of reads, µs | 9760 (9630-11.7k) | 9370 (5470-10.9k) | 0.933 (0.56-0.973) |
| 4 KiB, 70% reads, p99 of writes, µs | 8720 (8720-10.8k) | 22.2k (12.3k-22.7k) | 2.1 (1.41-2.54) |
| The same at an equal rate, IOPS | 35.4k (35.2k-35.4k) | 35.4k (35.2k-35.4k) | 1 (0.999-1) |
| At that rate, p99 of reads, µs | 5010 (4420-8220) | 4080 (2240-6260) | 0.496 (0.448-1.41) |
| 4 KiB, 70% reads, Zipf, IOPS | 90.6k (86.4k-125k) | 51.1k (46.9k-95.1k) | 1.69 (1.31-1.93) |
| 4 KiB writes, IOPS | 54.8k (54k-62.5k) | 45.7k (38.3k-56k) | 1.2 (1.12-1.41) |
| 4 KiB writes, CPU µs per I/O | 110 (106-113) | 119 (116-129) | 1.13 (1.05-1.14) |
| 4 KiB reads, IOPS | 34.9k (30.9k-61.9k) | 60.6k (57k-70.4k) | 0.612 (0.51-0.879) |
| Depth 1 read, µs | 1870 (1560-2050) | 1060 (919-1100) | 0.569 (0.535-0.59) |
| Depth 1 write, µs | 1360 (329-2620) | 1050 (816-1930) | 1.42 (0.312-3.19) |
| 1 MiB writes, MiB/s | 676 (674-717) | 741 (634-904) | 0.91 (0.748-1.13) |
| 1 MiB reads, MiB/s | 512 (509-518) | 1190 (1180-1420) | 0.43 (0.361-0.437) |
| 75% writes, mixed sizes, IOPS | 18.2k (16.6k-21k) | 19.2k (15.7k-19.3k) | 1.06 (0.947-1.09) |
| A server's memory, MiB | 21.4 (21.1-21.5) | 48.1 (48.1-48.1) | 2.25 (2.24-2.28) |
