# The figures of release 0.1.0

These were measured with the commands of commit 6831412, on idle virtual machines with 32 AMD EPYC cores. They have no TLS
and, unless stated, fresh volumes with a cached index. Those conditions favoured Kobalt, so the
[production profile](production-profile.md) replaced them. Cells are the median and the range of three alternating runs.

## Against Ceph and Vitastor

```sh
bench/compare --seconds 3 --output-directory results \
  --vitastor /opt/vitastor /opt/vitastor/mon/mon-main.js   # optional; its monitor needs lp-solve
```

It needs the `[compare]` [packages](../scripts/packages.txt), 48 GiB on each medium, and 13 minutes.
"Times better" is against the better peer of each repetition.

| On tmpfs | libkobalt | Kobalt NBD | Ceph | Vitastor | libkobalt, times better | Kobalt NBD, times better |
| --- | --- | --- | --- | --- | --- | --- |
| 4 KiB, 70% reads, IOPS | 463k (404k-508k) | 424k (398k-485k) | 30.2k (24.3k-30.6k) | 94.3k (91.1k-111k) | 5.08 (3.65-5.38) | 4.38 (4.22-4.65) |
| 4 KiB, 70% reads, CPU µs per I/O | 23.9 (22.4-26.3) | 43.9 (39-47.3) | 859 (842-972) | 115 (104-117) | 4.9 (3.96-5.14) | 2.67 (2.43-2.67) |
| 4 KiB, 70% reads, p99 µs | 3150 (3150-3800) | 3520 (3360-3980) | 148k (146k-184k) | 186k (158k-219k) | 47 (38.3-58.3) | 44 (41.4-46.1) |
| 4 KiB writes, IOPS | 209k (201k-224k) | 204k (202k-212k) | 13.1k (12.8k-14.2k) | 64.8k (61.9k-66.1k) | 3.16 (3.1-3.62) | 3.28 (3.06-3.29) |
| 4 KiB reads, IOPS | 743k (667k-799k) | 725k (687k-728k) | 145k (120k-152k) | 218k (214k-230k) | 3.23 (3.12-3.67) | 3.21 (3.15-3.34) |
| Depth 1 read, µs | 81.6 (79.1-86.4) | 200 (198-263) | 960 (785-1160) | 357 (326-427) | 4.51 (3.99-4.94) | 1.65 (1.36-2.13) |
| Depth 1 write, µs | 112 (94.9-128) | 178 (178-194) | 3660 (3180-3960) | 670 (665-754) | 5.97 (5.22-7.95) | 3.77 (3.42-4.23) |
| 75% writes, mixed sizes, IOPS | 47.3k (43.8k-51.9k) | 61.2k (60.3k-65.4k) | 9210 (8510-9330) | 29.8k (24k-33.4k) | 1.59 (1.55-1.82) | 2.02 (1.83-2.72) |

![The comparison on tmpfs](compare-tmpfs.png)

| On disk | libkobalt | Kobalt NBD | Ceph | Vitastor | libkobalt, times better | Kobalt NBD, times better |
| --- | --- | --- | --- | --- | --- | --- |
| 4 KiB, 70% reads, IOPS | 136k (134k-139k) | 150k (150k-158k) | 21k (19.7k-22.4k) | 20k (19.7k-21.7k) | 6.39 (6.05-6.95) | 7.48 (6.7-7.53) |
| 4 KiB, 70% reads, CPU µs per I/O | 63.3 (62.6-66.2) | 93.6 (91.5-94.8) | 1120 (1050-1190) | 260 (246-265) | 3.92 (3.89-4.23) | 2.8 (2.63-2.84) |
| 4 KiB, 70% reads, p99 µs | 13.6k (13.6k-15.5k) | 11.6k (10.9k-13.6k) | 204k (179k-207k) | 717k (617k-717k) | 13.4 (13.2-15) | 17.8 (13.2-18.7) |
| 4 KiB writes, IOPS | 67.5k (66k-73.5k) | 91.1k (80.8k-96.4k) | 10.7k (10.2k-11.2k) | 8450 (5550-9010) | 6.64 (5.87-6.83) | 8.47 (7.18-9.48) |
| Depth 1 read, µs | 265 (254-275) | 405 (358-429) | 1310 (1280-1780) | 297 (293-304) | 1.15 (1.08-1.15) | 0.723 (0.693-0.849) |
| Depth 1 write, µs | 945 (867-946) | 1080 (1030-1110) | 6130 (5940-6700) | 1370 (1260-1510) | 1.58 (1.34-1.6) | 1.33 (1.17-1.37) |
| 1 MiB writes, MiB/s | 649 (275-722) | 636 (178-638) | 394 (163-477) | 351 (205-432) | 1.36 (1.34-1.67) | 1.33 (0.865-1.48) |
| 1 MiB reads, MiB/s | 2500 (2400-2620) | 2110 (2080-2240) | 2330 (1540-2920) | 1960 (1810-2130) | 1.07 (0.82-1.34) | 0.905 (0.766-1.06) |
| 1 MiB reads after random writes, MiB/s | 366 (298-378) | 459 (426-479) | 1410 (1010-1540) | 1580 (1570-2210) | 0.189 (0.166-0.241) | 0.27 (0.217-0.292) |
| 75% writes, mixed sizes, IOPS | 9920 (8780-13.2k) | 15.5k (14.2k-17k) | 5760 (5320-6050) | 3130 (2670-3850) | 1.72 (1.65-2.18) | 2.7 (2.66-2.82) |

![The comparison on a disk](compare-disk.png)

### Method

- Each system has six servers with one 2 GiB file each, three replicas, durable writes, and eight
  prefilled 256 MiB volumes with one thread each. The depth per thread is 64; it is 128 for 4 KiB
  reads, 32 for mixed sizes and 8 for 1 MiB. The 70% job has Zipf 0.99 offsets.
- Ceph 16.2.15 and Vitastor 3.0.8 use their own fio engines. The data fits in Ceph's cache. On the
  disk, Kobalt's servers cache hot 4 KiB blocks, which helps the Zipf job. Vitastor has no checksums,
  and gets 4 KiB in place of smaller requests.
- The peers' IOPS count whatever their p99. They use the host's congestion control, BBR, while Kobalt
  selects Reno. The runs are short and have no warm-up.
- libkobalt is driven by [`kobalt bench`](../docs/reference/benchmarking.md), which verifies every read and waits for
  the third copy. fio through NBD does neither, so it can end with up to 4 MiB per server and gateway
  thread unwritten. In the 70% and write jobs on tmpfs, their medians agree within 10%.
- CPU time covers the servers, the gateway and the load generator, polling included.
- The mixed-size job has 512 B to 1 MiB requests, and runs after the random writes. fio adds a flush
  after every 32 writes. `kobalt bench` adds 2% discards instead, because libkobalt has no flush.
- Large requests to a disk need transparent huge pages set to `madvise` or `always` for these speeds.

## Against the baseline

`bench/main_job --json` on tmpfs. Its server loss runs at half of each version's own peak.

| | Baseline, commit `832d584` | Release 0.1.0 | Ratio |
|---|---|---|---|
| Peak IOPS | 663k (624k-672k) | 774k (732k-791k) | 1.17 |
| CPU µs per I/O | 15.1 (14.8-16.0) | 12.9 (12.6-13.6) | 0.86 |
| Worst second's p99 from the kill on, ms | 69 (29-71) | 3.1 (2.9-9.4) | 0.04 |
| The same for the lost server's partitions, ms | 71 (30-73) | 3.3 (3.1-9.7) | 0.05 |
| Longest I/O from the kill on, ms | 112 (46-125) | 9.2 (8.3-16) | 0.08 |
| From the kill to full redundancy, s, of which 5 are the delay | 9.9 (9.7-10.7) | 9.2 (8.9-9.9) | 0.92 |
| p99 of the first second after the attach, before any fault, ms | 120 (61-138) | 33 (10-33) | 0.28 |

## Roofline

On tmpfs the limit is six single-threaded servers. A batched read costs them 1.0 µs of transport and
1.6 µs of copying, and a write 3.4 and 2.9 µs for its three copies. The transport is from
`taskset -c 31 build/release/bench/rpc-echo --depth 32`, also with `--write --servers 3`, and the copying is
the device time of [the store's benchmark](../docs/internals/storage-engine.md#figures) on a fresh, half-full disk.
The disk's figures are from fio with `io_uring`, `O_DIRECT`
and six jobs, directly after the comparison. They are no strict limit: the host caches and varies,
and Kobalt merges writes, caches hot blocks and uses huge pages.

```sh
# Also --rw=randwrite; --rw=read and --rw=write with --bs=1m --iodepth=8; and --iodepth=1 --numjobs=1.
fio --name=f --directory=DIR --size=1g --overwrite=1 --ioengine=io_uring --direct=1 --rw=randread \
  --bs=4k --iodepth=64 --numjobs=6 --runtime=4 --time_based --group_reporting
```

| Job | Limit | libkobalt | Share |
|---|---|---|---|
| tmpfs, 70% reads | 1.62M IOPS | 774k in the main job, 463k above | 48%, 29% |
| tmpfs, reads | 2.3M | 743k | 32% |
| tmpfs, writes | 950k | 209k | 22% |
| Disk, 70% reads | 35k, from 42k reads or 75k writes per second | 136k | 390% |
| Disk, writes | 25k for three copies | 68k | 270% |
| Disk, 1 MiB writes | 1,213 MiB/s for three copies: 404 | 649 | 160% |
| Disk, 1 MiB reads | 1,086 MiB/s | 2,500 | 230% |
| Disk, depth 1 read, one job | 71 µs | 265 µs | 27% |

## Harder workloads

### Many idle connections

`bench/workloads connections --seconds 5`: 1,000 clients, each connected to all three servers on
tmpfs, offer 5,000 IOPS per server with 70% reads. The floor is a server that only answers the same
rate of reads on one connection.

| | |
|---|---|
| Worst second's p99 after the first second | 1.4 ms (0.67-66) |
| p99 of the first second, in which all clients start | 302 ms (172-528) |
| Servers' CPU per I/O | 120 µs (103-128) |
| Floor | 27 µs (26-31) |
| Clients' CPU per I/O, with 1,000 threads | 222 µs (184-295) |

The host withheld CPU time during the worst run.

### Aged disks

`bench/workloads aging --directory /var/tmp --seconds 2 --repetitions 1`, one run. Both clusters are
80% full. The aged one was overwritten twice at random and caches 2% of its index. Access is uniform.

| | Fresh | Aged | Share |
|---|---|---|---|
| 1 MiB reads, MiB/s | 2,030 | 1,480 | 73% |
| Rebuild of one server, MiB/s | 378 | 352 | 93% |
| 4 KiB reads, IOPS | 50.1k | 20.2k | 40% |
| 4 KiB, 70% reads, IOPS | 55.0k | 19.2k | 35% |
| 4 KiB writes, IOPS | 27.7k | 14.2k | 51% |
| Device writes per guest write, all copies | 2.91, of 14.6 kB | 3.07, of 22.4 kB | |
| Device reads per guest write | 0.001, of 0.3 kB | 2.94, of 17.8 kB | |
| Device flushes per guest write | 0.011 | 0.014 | |

### A saturating neighbour

`bench/workloads neighbour --seconds 3`: the worst second's p99, in ms, of four volumes at 20,000 IOPS.

| A fifth volume runs | tmpfs | Disk |
|---|---|---|
| Nothing | 0.59 (0.54-0.95) | 3.8 (2.0-16.5) |
| 4 KiB writes at depth 1,024 | 1.5 (1.4-1.9) | 5.8 (5.4-6.7) |
| 1 MiB writes at depth 128 | 1.1 (0.87-1.9) | 7.1 (6.6-8.0) |
| 1 MiB reads at depth 128 | 1.3 (1.2-1.8) | 14.2 (12.3-14.9) |

## Misses

| Target, libkobalt / NBD | Measured | Bottleneck | Next step |
|---|---|---|---|
| 4 KiB writes on tmpfs: 4x / 2.5x | 3.2x through libkobalt | The servers' CPU, mainly in the kernel and the index | Prefetch a whole batch's index entries; huge pages for the heap |
| CPU per I/O: 1/4 / 1/3 | 1/2.7 through NBD on tmpfs; 1/3.9 / 1/2.8 on disk | The second socket hop | Fewer copies in the gateway |
| Depth 1 on tmpfs: 1/3 / 1/2 | Reads through NBD: 1/1.7 | fio, the gateway and the server each sleep and wake. | Longer polling, if its idle cost can be bounded |
| Depth 1 on disk: 1/3 / 1/2 | Reads 1/1.2 / 1.4; writes 1/1.6 / 1/1.3 | Wake-ups, and a flush that follows the writes | One write with FUA, on a device that has it |
| 1,000 connections: p99 under 2 ms | 302 ms in the first second, and 66 ms later in one of three runs | A wake-up per request, with 1,000 client threads on 32 cores | Run the clients on other machines |
| Aged disks: half of the fresh figures | 40% for reads, and 35% at 70% reads | An index page is read for nearly every request. | Defer a write's index lookup |
| p99 under 20 ms in the main job | 33 ms in the first second after four volumes attach at over 90,000 IOPS each | Not isolated. Reads need a quorum until the replicas of their chunk are compared. | Compare the chunks during the attach |

The 1 MiB jobs are 0.9 to 1.4 times the better peer's. Their target is twice that peer or 80% of fio's
limit, and they meet only the latter.

Below 70% full, deep random writes scatter a volume, and nothing defragments it. Large reads then fall
to a seventh of their fresh speed, and to a fifth of Vitastor's.
