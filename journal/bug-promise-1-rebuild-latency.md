# PROMISE-1: the p99 during a rebuild exceeds 20 ms

Found by `bench/main_job` and `bench/failures`. **Open.**

**Symptom.** When a server is lost at 80% of the peak, the quiet guests' worst second had a p99 of 218 ms in release 0.1.0.

**Fix, in part.** Quiet volumes go first on disks and links ([disk-fairness.md](disk-fairness.md)), and clients repeat no request to a server
that is merely slow ([client-overload.md](client-overload.md)). That gave 30 ms, against 23 ms before the loss.

The rest takes speed work, which has not been tried. The same holds for PROMISE-17, the figures at half of the peak in
[the comparison with 0.1.0](promise-and-test-comparison.md). Only the benchmarks show them, on an idle machine. Their expected failures are in
`test_benchmark_bugs.py`, which the step `full-known-bugs` runs.
