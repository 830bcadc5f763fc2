# The baseline

The tag `baseline` is commit `832d584bdd2d380e8eb7a23067cae0b1afcad460`, the first complete version
that ran the main job. Later versions are compared with it by alternating `bench/main_job`, whose
parameters do not change.

Two series of three runs on tmpfs, each on a fresh and otherwise idle virtual machine with 32 AMD EPYC
cores:

| | First series | Second series |
|---|---|---|
| Peak, thousand IOPS | 555, 559, 483 | 627, 531, 626 |
| CPU µs per I/O | 17.8, 17.8, 20.6 | 15.9, 18.8, 16.0 |
| ... of which servers | 10.7, 10.7, 12.4 | 9.6, 11.3, 9.6 |
| Read p99 at the peak, ms | 2.56, 2.00, 2.49 | 1.74, 1.97, 1.70 |
| Write p99 at the peak, ms | 2.82, 2.03, 2.95 | 1.64, 2.00, 1.44 |
| Server loss at half of the peak: p99, ms | 839, 164, 37 | 92, 7.2, 14 |
| Worst p99 before the kill, ms | 587, 71, 24 | 143, 23, 56 |
| Worst second's p99, ms | 956, 239, 92 | 143, 29, 56 |
| Longest I/O, ms | 1,022, 437, 164 | 160, 55, 72 |
| Kill to full redundancy, s (5 are the rebuild delay) | 11.3, 14.3, 15.1 | 10.4, 10.0, 9.3 |

[docs/reference/performance.md](../docs/reference/performance.md) has the present ratio.
