# Pacing the epochs of a rebuild

## Problem

At 80% of the peak, the guests' backlog began with the rebuild. The guess was that copying did not yield enough.

## Trace

The main job with half of its data on 12 cores. Each server logged its controller's windows, its epochs and its refusals, and the guests' latencies were
binned by 250 ms. One run each, of fd39cef4. Latencies are in ms, and rates are what one server fetches and serves together.

| Load | Phase | Rate, MB/s | Servers' mean | Guests' p99 |
|---|---|---|---|---|
| 4 KiB, 150,000 IOPS | One server down | 0 | 0.1 | 4 to 6 |
| | 46 epochs in 2 s | 24, the floor | 0.4 to 0.9 | 23 to 85 |
| | Copying | 140 to 210 | 0.2 to 0.6 | 5 to 9 |
| Mixed, 24,000 IOPS | One server down | 0 | 0.2 to 0.3 | 3 to 6 |
| | The second before the first move | 0 | 0.8 to 1.2 | 19 to 28 |
| | 41 epochs in 2 s | 40, the floor | 2 to 8 | 45 to 710 |
| | Copying, while the backlog drains | 50 to 80 | 2 to 6 | 700, falling to 35 |

- **The backlog begins with the epochs, not with the copying.** Copying at nine times the floor did less harm.
- **The epochs use a core for 1.7 s:** 44 ms each, of which the servers take 20, the monitors and etcd 17, and the gateways 4. That includes the copying
  at the floor. The profile is flat, and no function of Kobalt has 3%.
- **Each epoch refuses the writes in flight:** 10,000 requests in all at mixed sizes, and 6,400 at 4 KiB. Deep queues raise that number.
- **The third copy returns with the first move.** While the server is only down, half of the partitions write two copies. Afterwards five servers
  write three again, so each has 20% more load than before the loss. No pacer can avoid that.
- **The baseline followed the backlog.** After 3 s of it, the rate left its floor at a mean of 15 times the healthy one.
- **Copying costs 8.6 µs per block** on both servers together, mostly in the kernel's copies, AES and checksums. It was not made cheaper.
- The rise before the first move at mixed sizes is unexplained. Every function that touches data ran up to 2.7 times slower then, the guests' too.

## Options

| Option | Result |
|---|---|
| One epoch per 200 ms, with the lower floor below | Mixed, 51,000 IOPS: a worst second of 23 ms against 403, in one pair. A pair at 4 KiB had 1,577 against 34, and the next case was overloaded before its kill. **Rejected:** the last commit came 9 s after the replacement, and the promise is 1 to 3 s. |
| Accept a write of an older epoch if its row is unchanged | The brief forbids it. |
| Charge each epoch to the rate of background work | Not built. Cheap epochs would raise a rate that slow disks then get all at once. |
| Let the rate rise during the epochs | Not built. Copying would delay the commits, which a second failure needs. |
| Monitors and etcd at idle priority | No gain: 128 ms, against 29 and 82 in the same cluster. |
| A field in the heartbeat for the servers' load | It would arrive up to 500 ms late. |
| Use the 3 s better (built) | See below. |

## Decision

**None of these changes is in the product.** The runs below show no lower p99, the rebuild at 40% of the peak was slower in all three pairs, and one test of the
pacer needed 7 s instead of 4. The [patch](../experiments/epoch_pacing/epoch_pacing.patch) keeps them for a comparison on an idle machine.

| Change | Its effect |
|---|---|
| A rebuild of over 4,096 rows begins when it is planned, and not a second after the replacement. | The first move is about 0.9 s earlier. |
| An epoch edits 2,048 rows of a server instead of 1,024. | 21 to 26 epochs instead of 41 to 50. A server installs one in 1.3 ms with warm caches. |
| A server delays its reply to an activation by up to 200 ms while its mean is 40% over the baseline. The leader spaces the epochs by the median delay: a rebuild's by at most 1.5 times the usual time, a rebalance's by at most 250 ms. | Under load the epochs take 2.1 to 2.4 s instead of 1.6, and end no later than before. Earlier releases reply at once and ignore the delay, so no format changed. |
| Epochs are at least 1 ms per server apart, up to 500 ms. | Not measured. At 380 servers the commits of a rack's rebuild were often 100 ms apart, and each used 1 ms of every server. |
| The floor is a sixteenth of the guests' bytes plus 4 KiB per operation, instead of an eighth of the bytes. | The same at 4 KiB, and 59% at mixed sizes. |
| A mean of over twice the baseline raises that a third as fast. | Only unit tests show it. |
| The mean's lowest target falls below 0.4 ms from 60,000 operations per second on. | Only a unit test shows it. At 80,000 per second, guests had queued during the copying at a mean of 0.3 to 0.4 ms. |
| The rate rises by 30% per window while the mean is below a quarter of its target. | The mean's rule had limited every loaded server to 15%. |

## Measurements

Run-time switches selected the old or the new behaviour in one cluster. Other work and the host's other tenants changed the machine's speed by up to a
factor of two within a run: hashing 256 KiB took 440 to 880 µs. **So the gain in latency is not established.** The table leaves out the runs
that were near or above 100 ms before the kill, which include all new runs on 32 cores, and those at 70 to 75% of the peak on 12.

| Cores | Load, thousand IOPS | Worst second's p99 from the kill on, ms: old | New | Refused writes: old | New |
|---|---|---|---|---|---|
| 24 | Mixed, 95 | 130 | 227, 872 | 6,500 | 4,200, 5,800 |
| 24 | 4 KiB, 286 | 403 | 143 | 2,800 | 4,100 |
| 12 | 4 KiB, 265 | 82 | 58 (29 in the epochs' seconds) | 5,600 | 2,200 |
| 12 | 4 KiB, 112 | 6,900, in a slow period | 13 | 8,300 | 2,800 |
| 12 | 4 KiB, 105 | 13 | 12 | 2,400 | 2,600 |
| 12 | Mixed, 20 to 21 | 8, 8 | 5, 32 | 470, 630 | 300, 1,500 |

The last two rows are at about 40% of the peak. From the kill to health they took 10.9 s against 11.5 at 4 KiB, and 6.7 and 7.7 s against 7.4 and 9.0
at mixed sizes. **So it is not shown either that the rebuild is no slower.** The switch let the old behaviour begin up to 0.7 s early, except in a
cluster's first case, which the 10.9 and the 7.7 s were. In the one new run without stalls, the copying ended 5.9 s after the kill, against 7.1 in the old.

`6/large-kill/4k`, with 20,480 chunks per partition and 40,000 IOPS on 12 cores, had a p99 of 4.0 ms and no I/O over 14 ms. That is one run of the new code.

## A rack's loss

At 160 servers on eight cores, the p99 rose from 0.5 to 35 ms while TLS handshakes between servers used every core for 2 s. A moved row needs four
connections, of about 1.4 ms each. [scaling.md](scaling.md) has the change that spreads them.

## What stands in the way

- A row takes two epochs, and all of them must end within 3 s. In a cluster of six servers that is 65,536 edits, each for three monitors, three servers and
  every client thread. A limit of 10 s would allow a third of the present intensity; the patch's bound is `max_delay` in `get_continuation_delay`.
- At 80% of the peak, the survivors of six servers run at 96% of their share once the third copy has returned.
- A server sees the saturation of shared cores, and of its clients, only through its own mean.
