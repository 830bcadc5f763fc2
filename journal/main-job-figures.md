# The main job after the changes to repair, epochs, threads and reads

Commit `b58741c` was the first with all of these changes. The baseline, `dc04b8a`, is release 0.2.0's data path with the
current benchmarks. The commits alternated, baseline first, on an otherwise idle 32-core AMD EPYC virtual machine: one
machine for the first two sections and another for the rest. Every run is listed. Latencies are in ms.

*Withheld* is the time that the virtual CPUs waited for the host, summed over all cores. It was measured per command, so
it cannot be assigned to a phase. *Before* and *after* are the worst second's p99 until the kill and from it on.

## 4 KiB

`bench/main_job --workload 4k --rate 172000`. In runs 1 and 2, the withheld time includes the next section's benchmark.

| Commit, run | Withheld, s | Peak IOPS | CPU µs per I/O, servers + gateways | All, before | All, after | Quiet, before | Quiet, after | Longest I/O | To full redundancy, s |
|---|---|---|---|---|---|---|---|---|---|
| Baseline, 1 | 34 | 215,599 | 55.0 + 41.4 | 14.9 | 1,913 | 9.2 | 14.4 | 1,916 | 19.8 |
| Baseline, 2 | 12 | 212,211 | 54.4 + 41.9 | 17.8 | 1,544 | 13.4 | 12.3 | 1,548 | 24.2 |
| Baseline, 3 | 36 | 217,066 | 53.1 + 40.7 | 25.2 | 2,854 | 30.9 | 14.7 | 2,854 | 22.6 |
| `b58741c`, 1 | 325 | 187,746 | 54.7 + 39.2 | 180.4 | 1,275 | 16.3 | 17.8 | 1,289 | 11.7 |
| `b58741c`, 2 | 128 | 249,105 | 48.0 + 33.2 | 125.8 | 2,416 | 36.7 | 21.5 | 2,494 | 12.0 |
| `b58741c`, 3 | 9 | 256,839 | 48.8 + 33.6 | 18.4 | 31.5 | 16.5 | 11.5 | 70 | 10.9 |

Each second's p99 of all guests from the kill on; the rebuild starts after 5 s:

```text
baseline, 1: 33 10 9 12 17 23 369 512 688 872 1107 1275 1472 1577 1644 1775 1845 1812 1910 1913 1611
b58741c, 2:  56 99 53 63 47 66 327 705 872 1577 2114 2416 1913 973
b58741c, 3:  11 11 8 5 2 9 19 31 25 24 12 11
```

## A kill at about half of the peak

`bench/failures 6/kill/4k --rate 116000`, directly after runs 1 and 2 above. The control is the benchmark's own column.

| Commit, run | Control | Healthy p99 | p99 in the fault | Longest I/O | Seconds | Rebuild per survivor, MB/s |
|---|---|---|---|---|---|---|
| Baseline, 1 | 1.2 | 5.8 | 11.8 | 24 | 9 | 102.2 |
| Baseline, 2 | 0.9 | 5.1 | 9.4 | 21 | 9 | 120.4 |
| `b58741c`, 1 | 3.3 | 8.4 | 10.2 | 25 | 9 | 134.7 |
| `b58741c`, 2 | 1.5 | 6.8 | 8.0 | 23 | 11 | 83.0 |

## Mixed sizes

`bench/main_job --workload mixed --rate 42000`. The withheld time of the last row includes the expansion below.

| Commit, run | Withheld, s | Peak IOPS | CPU µs per I/O, servers + gateways | All, before | All, after | Quiet, before | Quiet, after | Longest I/O | To full redundancy, s |
|---|---|---|---|---|---|---|---|---|---|
| Baseline, 1 | 3 | 56,310 | 260.1 + 159.5 | 15.2 | 77.6 | 13.6 | 24.6 | 108 | 15.2 |
| Baseline, 2 | 32 | 54,322 | 249.0 + 161.0 | 111.1 | 188.7 | 46.1 | 25.7 | 244 | 16.1 |
| `b58741c`, 1 | 5 | 61,303 | 254.4 + 144.5 | 21.5 | 39.8 | 19.9 | 26.2 | 69 | 10.2 |
| `b58741c`, 2 | 86 | 52,166 | 261.7 + 143.6 | 34.6 | 213.9 | 24.1 | 41.9 | 253 | 10.6 |

## Expansion

`bench/failures 400/expansion/4k` ran once, on `b58741c` only, at 44,731 IOPS. The worst second's p99 was 29.4 before and
44.0 during the expansion, which took 98 s; the control was 3.5 and the longest I/O 85. The limit is 20. Earlier runs of
release 0.2.0 on another machine had about 4,000.

The new servers stored 4.95% of the data, and 4.87% moved on the wire. At the last sample the old servers had freed
only 0.79 of the moved bytes, where the benchmark requires 0.95. Whether the rest is freed later was not measured.

## Conclusions

- Full redundancy returns sooner in every run of the main job, and the gateways use less CPU time per I/O.
- No run meets the goals of 5 ms at 4 KiB and 10 ms at mixed sizes, even before the kill.
- The p99 of 31.5 at 4 KiB is one run of three. In the other two the busy guests queued for seconds during the rebuild,
  as in the baseline. Those two also lost the most CPU time, but no run of the baseline lost as much, so these runs do not
  show whether [bound loops](server-threads.md#binding-loops-to-threads) suffer more from preemption.
- The rebuild rate at half of the peak reaches 120 MB/s in one of two runs, for both commits.
- Not measured: the servers' split threshold of 90% against 65%, and the cost of the additional epochs on six servers.

## Commit `9851286`

Three alternating runs against `dc04b8a` on an idle 32-core machine. The full record was lost, and only this summary remains.

| | Baseline | `9851286` |
|---|---|---|
| 4 KiB: peak, thousand IOPS | 221, 200, 209 | 470, 484, 498 |
| 4 KiB: CPU µs per I/O | 95 to 100 | 46 to 51 |
| 4 KiB at 172,000 IOPS: all, before | | 14, 13, 16 |
| The same, after | | 3.5, 3.5, 3.4 |
| Mixed: peak, thousand IOPS | 54 | 59, 57, 61 |
| Mixed: CPU µs per I/O, servers + gateways | | about 260 + 165 |
| Mixed at 42,000 IOPS: all, after | | 55, 453, 32 |

## Release 0.3.0

[Performance](../docs/reference/performance.md#the-main-job) and [failures](../docs/reference/failures.md#measurements) list every run of
`aa73d408`. The baseline is now release 0.2.0 itself, whose programs run under the current benchmark with `--bin-directory`.
Each command ran 4 KiB and then mixed sizes. The host withheld 2.9, 7.4 and 3.2 s from the baseline, and 3.1, 1.8 and 22.2 s from
`aa73d408`. In the comparison with the first version, on another machine, it withheld under 0.5 s per run.

Each second's p99 of all guests from the kill on:

```text
4 KiB, 0.2.0, 1: 7 6 6 7 6 12 151 302 369 554 638 654 671 688 638 569 336 90
4 KiB, 0.3.0, 1: 1 1 1 1 1 4 3 3 2 2 1 1
mixed, 0.2.0, 1: 10 11 9 10 9 14 92 38 23 26 27 18 20 43 38 16
mixed, 0.3.0, 1: 7 6 7 7 6 6 12 12 9 9 10 8 8
mixed, 0.3.0, 3: 9 8 8 10 9 10 35 15 19 17 20 17 15 10
```

Not explained, and not profiled:

- At 4 KiB on six servers, the worst second is before the fault in every run, in `bench/failures` too. In the fresh profile, which
  reports it apart, it is the load's first second: 12 to 21, against 0.7 to 0.9 for the rest until the kill.
- In the fresh profile the servers use 24 to 26 µs per I/O, against the first version's 9 to 10, for the same peak.

Not measured on this commit: a loss at 80% of its own peak, the main job on 40 servers, the `huge-*` cases, a rack's loss,
`bench/guest_speed`, `bench/overload` and `bench/snapshots`.
