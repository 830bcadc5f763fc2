# Repair without stalling guests

The limits: from a fault until redundancy is restored, the worst second's p99 stays under 20 ms and no
I/O takes over 100 ms, at half of the peak load. `bench/failures` measures this. Unless stated, the
figures are single runs with six servers and 4 KiB requests on a 32-core machine that other work kept
at a load average of 50 to 180. The healthy control period ranged from 1 to 9 ms, so only large
differences mean anything.

## Slow disks for the benchmark

| Option | Why not |
|---|---|
| blkio cgroups (not tried) | They limit a rate, so they cannot make each operation take 200 ms, and tmpfs has no block device to limit. |
| FUSE (not tried) | It adds threads and scheduling delays of the size that is being measured. |
| `--throttle-disks` (chosen) | A decorator of `BlockDevice` that delays completions. It costs one benchmark-only flag in the server. |

## The stall was the map, not the data

The first guess was that rebuild traffic delayed guests. But the bad seconds were those of the two
epochs that begin and commit the moves: 32 to 92 ms, against 2 to 14 ms while data was copied. A slow
server, which causes no epoch, cost 2 ms.

One of six servers is in 32,768 partitions. A profile of the 40 ms after each epoch showed no single
hot spot, but about 10 ms per server of per-partition work: decoding and validating the delta,
`follow_map`, queueing two merges per partition, and comparing digests in back-to-back batches of 1,024.
All servers and all clients do this at the same moment, so no hedge helps.

Three changes went in together:

- An epoch edits at most 4,096 moving rows, and the rest follow every 100 ms. This departs from "one
  epoch per second", and only for changes that large. It adds 0.7 s to each of the two phases.
- `follow_map` examines the members of changed rows only.
- Digests are compared 256 partitions per millisecond, and the pacer runs one piece per loop iteration.

| `6/kill/4k` | IOPS | Healthy p99 | Worst second's p99 | Longest |
|---|---|---|---|---|
| Before | 166,000 | 6.6 ms | 92 ms | 163 ms |
| Before | 252,000 | 3.6 ms | 46 ms | 68 ms |
| After | 151,000 | 9.2 ms | 12.6 ms | 29 ms |
| After, with the final pacer, load average 35 | 226,000 | 1.4 ms | 4.6 ms | 12 ms |

Their separate gains were not measured.

## A drain showed degraded partitions

At each epoch a few writes reached their quorum in the old epoch and were refused by the third replica.
The hint marked that copy incomplete, and its repair then queued at random among the drain's thousands
of transfers.

| Change | Most degraded partitions during a drain |
|---|---|
| None (the run was overloaded too) | 1,022 |
| Rebalancing has its own priority, below incomplete replicas | 37 |
| The client resends a durable write to a member that refused its epoch | 0 |

A client still skips a replica that falls far behind, so an overloaded cluster shows degraded
partitions with or without a drain: 48 in one run.

## The pacer

| Rule | Disk-bound case | Result |
|---|---|---|
| Slow down if 2% of operations exceed 1.5 times the idle p99, at least 2 ms | `4k` | Too cautious. One 256 KiB piece takes 1 ms on these disks, so the rate stayed near its floor: 7 MB/s per survivor, with a p99 of 3 ms until the machine got busy. |
| 5%, between 3 and 10 ms, rising by 15% | `mixed` | Too bold. The idle p99 is that of 1 MiB writes, and 5% of operations may exceed it: 51 MB/s, p99 25 ms. |
| 5% against the idle p95, between 3 and 7 ms, very slow operations counted five times, rising by 10% (chosen) | `4k` | 20 and 21 MB/s, p99 14 and 8 ms |
| No pacing | `4k` | 54 MB/s, p99 107 ms |

A minimum target of 5 ms was tried to raise the rate on tmpfs, where the servers' event loops are the
bottleneck. It gave 104 MB/s per survivor instead of 126 with `4k`, at 7% more load, and 157 instead of
100 with `mixed`. That is no clear gain, and it would cost latency on slow disks, so 3 ms stays.

## The second pacer

Logging each 50 ms window showed three faults of the first one.

| Observation | Change | Its own gain |
|---|---|---|
| One busy server missed its target for reasons other than repair, and stayed at 8 MiB/s. The last 380 partitions of a rebuild moved at 13 MB/s in the whole cluster. | The floor is an eighth of the server's guest throughput. | 35 to 65 MB/s of floor at these loads |
| The rate rose to 700 MB/s while the work used 200, so five windows of decreases had no effect. | It rises only if 60% of it was used. | The rate stays within twice the use (unit test). |
| One piece per loop iteration limited a busy server to about 250 MB/s, and a comparison took a whole turn behind the pieces of the same urgency. | Two pieces per iteration, and fair queueing by bytes | Not measured by itself |

With four pieces per iteration, `6/kill/mixed` went from 112 to 137 MB/s per survivor and `6/kill/4k`
reached only 100, because the two busiest servers spent their rate on serving peers that had a second
source. Three more changes addressed that: a server's own fetches weigh twice as much as its peers', a
source gets at most 4 of 12 slots (it was 6 of 8), and all moves of a rebuild begin before the first is
committed. `6/kill/4k` then rebuilt at 209 MB/s with a p99 of 6.7 ms, but at 218,000 IOPS instead of
283,000. The machine's noise exceeded their separate gains.

The initial rate fell from 64 to 16 MiB/s, because the 40-server disk-bound case has disks of 60 MB/s.

A rebuild of aged data without guests cost 3.7 s of CPU for 560 MB. No item of the profile exceeded 9%:
copies and page cache look-ups about 20%, `malloc` 8%, checksums 3%, and much of the rest was work per
partition and not per byte. Nothing was changed there.

## Overload after a second failure

Four of six servers run at 75% of the peak before any repair, and the peak comes from a fresh index. Once
the open-loop backlog grew, it never drained.

The first guess was that reads of changed rows need a quorum until their replicas are compared again. The
servers' counters did not support it as the main cause. A chunk is compared again after four reads, and one
collapse deepened for 30 s with no more reads per write than the workload has. They do add to it: in its
first seconds, and in another collapse, requests for versions were up to a third of the reads. Keeping a replica
current across a change of its row was designed (it needs the row's servers per chunk, and the last epoch
in which each server left a row), but not built.

The cause was that a server loses capacity when its queues are deep. In a closed loop on four servers,
an I/O cost them 8 to 12 µs at depth 128 and 21 to 30 µs at depth 4,096: thousands of requests were
decoded in one iteration, and were out of the caches when their turn came. The limit on a volume's blocks
in flight added to that, by holding them in lists.

| At depth 4,096, thousand IOPS | Runs |
|---|---|
| Unchanged | 156, 156, 165, 179, 117 |
| Without the limit per volume | 245, 240 |
| 64 requests per connection and iteration | 153, 187 |
| 32 | 254, 223, 225 |
| 16 | 316, 311 |
| 16, only after a receive of over 128 requests | 181 |
| The same, until a receive has at most 32 (chosen) | 210, 225 |

A constant 16 is the best under overload, but reached 349 and 383 at depth 128, where the unchanged code
reached 353 to 537. At 218,000 IOPS `6/second-failure/4k` had a p99 of 6.8 s and did not finish in 40 s;
with the next to last row it had 252 ms and finished in 19 s.

Dropped: five receive calls per connection and iteration, so that a 1 MiB write would not take five
iterations. It showed no gain in the mixed workload, and enlarged the batches under overload.

### The client's half

A client loses capacity in the same way. Four threads in a closed loop reached 590,000 IOPS at depth 128 and
300,000 at depth 4,096, with every function of the profile slower and none standing out. That is no more than
the half of the peak that the benchmarks offer, so a backlog could feed itself. `DepthLimiter` now keeps the
excess in the client. On a busy machine, two alternating runs each:

| In flight per volume, of 4,096 pending | Thousand IOPS | Client CPU per I/O, µs |
|---|---|---|
| All | 309, 287 | 12.9, 13.9 |
| 512 | 316, 323 | 12.5, 12.3 |
| 256 (chosen) | 422, 479 | 9.4, 8.3 |
| 128 | 448, 434 | 8.9, 9.2 |

A plain limit would let the operations of one stalled partition block the volume, so an operation counts for
only 10 to 20 ms. The price is a ceiling of 256 operations per round trip for one volume. On an idle machine,
alternating, with this as the only change:

| | Before | After |
|---|---|---|
| `6/second-failure/4k`, worst second's p99 in ms (thousand IOPS) | 2,147 (316), 1,172 (304), 1,364 (310) | 3,490 (327), 8.1 (256), 14.4 (324) |
| Main job: p99 of the first second after the attach, ms | 29, 56, 69 | 13, 45, 38 |
| Main job: worst second of the rebuild, ms | 4.1, 5.7, 3.2 | 3.0, 2.6, 3.0 |
| Main job: peak, thousand IOPS | 665, 615, 745 | 633, 721, 712 |

So the collapse is rarer, but not gone. The timelines also showed that the main job's worst second is its
first, before any fault, and not one of the rebuild, as had been assumed.

## A very slow survivor

With one survivor at 1 MiB/s, a dead server lost about 90 of its 31,000 remaining rows per second. A
comparison waits for a commit on both disks, which took seconds there, so most ran into their timeout of
1 s and the others covered 256 partitions. Timeouts and batches now grow with the peer's latency. The test
`test_lost_server_is_replaced_although_a_survivor_is_very_slow` takes under 40 s, its set-up included.

## Old against new, on an idle machine

All of the above was tuned on a busy machine, where the first pacer starved. Afterwards the versions before
and after ran alternately on an idle one. The new one also contains other changes to the engine and to
epochs.

| Case | Version | Worst second's p99, ms | Rebuild, MB/s per survivor |
|---|---|---|---|
| `6/kill/4k` | Old | 3.7, 3.2, 3.9 | 112, 171, 103 |
| | New | 5.2, 7.5, 4.7 | 224, 102, 187 |
| `6/kill/mixed` | Old | 12.6, 7.0, 8.3 | 151, 187, 150 |
| | New | 9.7, 12.6, 49.3 | 226, 189, 186 |
| `6/pause/mixed` | Old | 22.0, 9.2, 8.7 | |
| | New | 13.1, 12.1, 14.9 | |

So on an idle machine the new version rebuilds faster and has the worse p99, which is the figure that
matters more. One more run of `6/kill/mixed` had 277 ms. The limit of one piece per iteration probably
protected a busy loop, and the first pacer's misses there came largely from the machine. The
floor is still needed: on a host with other tenants the old version had 705 and 210 ms at 53 and 57 MB/s.

A trial with one piece per iteration and a maximum rate of 320 MiB/s, alternating with the new version,
met every limit with the lower p99 in five of six pairs. The two constants were not tried separately, and
no other case was run. The load follows each cluster's own peak, and was 10 to 20% lower in the trial's
mixed runs. The maximum would also limit a rebuild without guests.

| Case | Version | Worst second's p99, ms | Rebuild, MB/s per survivor |
|---|---|---|---|
| `6/kill/4k` | New | 4.6, 5.0, 4.7 | 193, 157, 241 |
| | Trial | 5.2, 3.1, 2.8 | 129, 167, 172 |
| `6/kill/mixed` | New | 11.5, 12.1, 12.9 | 263, 211, 257 |
| | Trial | 5.5, 7.5, 5.5 | 161, 167, 171 |

The chosen version is that trial, with the lower maximum only in windows that have guest operations. Three
more alternating runs each, at equal loads within 10%:

| Case | Version | Worst second's p99, ms | Rebuild, MB/s per survivor |
|---|---|---|---|
| `6/kill/4k` | New | 7.2, 5.4, 4.9 | 141, 230, 225 |
| | Chosen | 3.7, 3.7, 4.0 | 181, 179, 138 |
| `6/kill/mixed` | New | 7.6, 9.4, 11.5 | 272, 268, 236 |
| | Chosen | 5.4, 5.0, 7.7 | 165, 161, 164 |
| `6/second-failure/mixed` | New | 23.6, 19.4, 50.3 | |
| | Chosen | 24.1, 11.0, 13.4 | |

## Repeated merges for one seal

The [fault harness](fault-harness.md) recorded reads that stalled for 58 s after every fault had ended. They followed a
forced attach, and each chunk's seal needed a new replica that was still empty. The client repeats its merge request
after 40 ms to 3 s, and each repetition started another transfer of the chunk while the earlier ones continued. At
the pacer's minimum rate the duplicates slowed each other, which caused more of them.

A request now joins the running merge of the same chunk and source. That is safe because the seal depends on the digests
that are read afterwards. Merges for rule R10 never join one. Refusing the duplicate was rejected without a trial: the
client would then repeat its paced requests to the other members ten times per second.

Three concurrent runs of each version, with 128 MiB, one old and one new replica, and 10 ms of disk latency:

| Version | Longest first read after a forced attach, s | Repair traffic from the old replica, MiB |
|---|---|---|
| A transfer per request | 40.9, 55.9, 56.2 | 374, 503, 504 |
| A transfer per chunk and source | 5.6, 5.7, 5.7 | 104, 104, 106 |

## Congestion collapse of a slow disk

`test_lost_server_is_replaced_although_a_survivor_is_very_slow` failed on a busy machine: no epoch was committed for
87 s, while the gateway's requests to the survivor with a 1 MiB/s disk kept timing out. The cause was in the client.
Only a successful write marked a server as far slower. Once the disk's queue exceeded the request timeout, the mark
was cleared, and the allowed backlog rose from 1 MiB to 16 MiB or more. Each timeout also removed its write from the
backlog, although the server still held it. The client thus kept the queue too long for repair requests to finish.

A timeout is now a latency sample, and a refusal no longer clears the mark. The test ran 24 times per version, in
concurrent batches of 12 at a load average of 30 to 60, and every run passed. Three more clusters per version had the
same throttle and load, and a 2 s pause of the slow server instead of a lost one. They were measured about 70 s later.

| Version | Test duration: minimum, median, maximum, s | Runs over 80 s | Write latency at the slow server after the pause, s | Its repair traffic in 10 s, MiB |
|---|---|---|---|---|
| Successes are samples | 25, 55, 143 | 6 | 40.2, 45.2, 41.1 | 0.0, 0.1, 0.3 |
| Timeouts are too | 40, 54, 72 | 0 | 3.6, 4.1, 4.3 | 4.3, 4.7, 5.7 |

One burst of about 16 MiB can still reach a disk before it is marked, which gave latencies of up to 18 s. A marked
server still gets 1 MiB per client and timeout; slower disks and several clients were not tried.

## Mistakes in measuring

- Running two clusters at once, to save time, probably caused three misses: `6/slow/4k` had a p99 of
  377 ms at 287,000 IOPS, and 4.5 ms alone, but at 179,000 IOPS, so the cause is not established.
- A signal to the benchmark's process group ended the holder of its network namespace first, so
  `dev down` could not run, and two leaked clusters exhausted the machine's memory.
- "Votes again after 0.3 s" was wrong: a restarted server is listed without recovering partitions until
  its first report.
- The neighbours on the machine, and the host's other tenants, changed the healthy p99 of one binary from
  2 to 86 ms within a minute. A comparison of single runs could not show a gain of less than a factor of two.

## The no-stall rule

A fixed timeout per operation cannot check the rule, because random faults often remove the quorum. The simulator
instead finds one usable quorum per waiting operation every 10 ms, and restarts the clock when that quorum is disrupted.
Most of its early reports were exceptions that the rule had omitted, which `docs/reference/guarantees.md` now lists.

A sweep of 100,800 `random` seeds at commit ab31be9 found 34 stalls. These causes were in merges and hedges:

| Seeds | Cause | Fix |
|---|---|---|
| 59667, 92333 | A peer refuses an old layer map revision as a stale epoch. The sender fetched the new revision, but repeated the old request for 140 ms. | An obsolete request fails instead of being repeated. |
| 69928, 79015 | The digest includes that revision only after the upgrade's finalization. A server that had missed the finalization never agreed with its peer, although their copies were equal. | It asks the peer after a merge that took no block. |
| 4734, 55761 | The merge timeout doubled while no quorum could merge. When one could, the client was waiting for another one, whose members could not reach each other. | The timeout doubles only after a merge has completed late. |
| 13949, 14513, 16734, 21101, 26146, 44168, 51587, 65130 | A read waited for a slow disk with the hedge budget exhausted. The other replica was idle, but an earlier fault had left it avoided or had raised the volume's mean latency. | After 40 ms, a hedge to a replica with a much lower last latency needs no budget. |

Our first guess for the second row was a differing revision, but no request in those traces was refused. Hedging every
read after 40 ms would have been simpler than the last row, and would double the reads of an overloaded cluster.

A later sweep of 100,800 seeds found seven more:

| Seeds | Cause | Fix |
|---|---|---|
| 31820, 86911 | A read waited for a slow disk. The third member had restarted, but stayed marked as down until its periodic probe, up to 500 ms later. | After 15 ms, a read also probes unresponsive members. |
| 20641 | A digest comparison waited for a slow disk with a timeout that had doubled to 640 ms, while the third member refused its old epoch. | With a newer epoch, a guest's comparison times out after 40 ms, at most 8 times. |
| 42166, 89644, 91755, 96433 | A connection was dead, and its restarting server refused new ones. `ConnectionProbe` doubled its retry delay without a limit, so it replaced the connection too late. | The retry delay is at most 250 ms. |

## Comparisons after a lease expires

The leader starts an ordinary check round, at most one in 4 s, and does not name the volume. Servers compare
digests per partition, so equal partitions cost little, and no new message is needed. Its cost at 400 servers is unmeasured.
