# The cost of a small request

Unless stated, the figures are from a 32-core Intel virtual machine whose load average was 30 to 130. Rates there vary by a
factor of two between runs, so each change is judged by its share of the `perf` samples, in three alternating runs. The machine has no
hardware counters, so cache misses were not counted. Guests are fio through vhost-user, on six servers with TLS on tmpfs.

## A guest for vhost-user

Neither Debian 12 nor conda-forge has libblkio. `experiments/fio_vhost_user` is a fio engine that behaves like a guest's driver, and costs
1.5 to 4.7 µs per I/O at depth 64, fio included. Its first version read its eventfd to sleep. The gateway makes that descriptor
non-blocking, so fio polled: it showed 12 to 30 µs per I/O, and depth 1 at 80 µs instead of 162.

## Where the time goes

| Per guest I/O at 70% reads and depth 256 | Gateway, without helpers | Servers |
|---|---|---|
| CPU time, µs | 12 | 32 |
| Messages sent | 1.6 | 1.6 |
| `sendmsg`; `recv` | 0.19; 0.13 | 0.42; 0.32 |
| Other system calls | 0.04 interrupts, 0.04 `epoll_wait` | 1.1 `pwrite`, 0.8 `pread`, 0.2 `fdatasync`, 0.8 `epoll_wait` |
| Sleeps | 0.01 | 0.01 |

The calls were counted in separate runs, which tracing slowed down. The gateway spends 46% in the kernel and 12% on TLS, checksums and
copies. With helpers it costs 14 to 22 µs, of which a part is polling. The NBD interface, and not the client, was most of the 20 to 34 µs of the
[first comparison](peer-comparison.md): reads alone take 6.4 µs in the gateway and 1.5 in fio.

## Each change

| Change | Share of the process's samples, % | After |
|---|---|---|
| `OverlapFilter`: a write no longer searches all running requests twice. One gateway thread, depth 256. | 3.1, 2.9, 2.5 | 0.6, 0.7, 0.6 |
| A virtqueue's stores have release order, with a fence only before a notification is decided. The same runs. | 4.3, 4.0, 3.8 | 2.6, 2.8, 2.9 |
| A chunk is packed into a buffer that is sized once. Servers, 60% full, one snapshot per volume. | 13.3, 13.5, 12.5 | 10.2, 9.8, 8.4 |

The last row is a case that no benchmark covers. With a snapshot, the chunks exceed the table's 64 MiB per TB, so uniform requests unpack
and pack a chunk each. The rest of that cost is the price of the promised memory per TB.

A server that was confined to some cores assumed that it had spare ones, and so ignored the rule that
[gained 25% on a full machine](server-threads.md#few-saturated-threads). It now reads the idle time of its own cores. On 12 cores of an idle
AMD machine that changed nothing outside the noise: 194, 174 and 195 thousand IOPS at 70% reads before, and 188, 184 and 177 after; for writes
123, 139 and 129, and 123, 135 and 142. The servers mostly had two threads under either rule.

## A new clone

A read of a block that the clone lacks took two round trips in sequence. The origin cache's own functions have under 10% of the
gateway's samples. Both requests now start together until the chunk is known to have a block of the clone's own.

| Share of a plain volume's rate, % | Before | After |
|---|---|---|
| Depth 32 | 39, 49, 56 | 66, 75, 55 |
| Depth 1 | 48, 64, 61 | 94, 89, 88 |
| Depth 32 on an idle AMD machine, only the clone's first second | 33, 24, 29 | 32, 33, 56 |

The first two rows follow a second of reads at depth 1, or are that second. The last row was not profiled. It includes new connections, the
first comparisons of digests and the cache's first page faults, and the plain volume had helpers, which an origin's reads do not use.

Under load the second request remains as CPU time. Omitting it is what [DATA-42](bug-data-42-stopped-clock.md) removed. The origin's reply has a server's
clock and could stand in for it, but that would be a new variant of rule R8, and was not built.

## One volume

On the idle AMD machine, four queues at depth 64 reached 227, 267 and 255 thousand IOPS at 70% reads, and 315, 364 and 345 with only reads,
in runs of 2 s. The goal is 500,000. The volume's own thread was saturated. It spent 22% in the unlock that follows waking the guest, and 12% on copying
replies that another core had decrypted. Delaying interrupts, or copying on the helpers, would address those; neither was built.

## Rejected: helpers for slow volumes in a large cluster

With 40 servers, the main job's three home threads per gateway are saturated, and no volume has the 25,000 IOPS for a helper. The guess was
that such a thread forms no batches, so that a helper would cost nothing. `experiments/helper_threshold` divides the threshold by a sixth of
the server count. On the idle machine, alternating in one cluster whose volumes were not aged:

| | Threshold of 25,000 | Lower threshold |
|---|---|---|
| Peak, thousand IOPS | 216, 210, 229 | 173, 172, 183 |
| Servers + gateways, µs per I/O | 65 to 68 + 37 to 40 | 71 to 76 + 52 to 58 |
| Busy guests' worst second's p99 at 150,000 IOPS, ms | 18, 23, 12 | 143, 310, 71 |

The machine has too few idle cores for the further threads. Five home threads gave 232,000 IOPS and 50 ms in one run. A gateway with cores of
its own may still gain from either; that was not measured.

## Quiet guests

`bench/sparse_load` took 117 + 211 µs per I/O under `perf`. The gateways sleep 2.4 times per I/O, which is the number of events: the request,
and one reply for a read or three for a write. Sleeping and `sendmsg` with its wake-up take 39% of their samples and 31% of the servers'.
No function of Kobalt has over 1%, and even the wrapper of `clock_gettime` has 1.2%, which suggests that each wake-up starts with cold caches.
A probe with only TCP, AES-GCM, checksums and tmpfs I/O took 28 + 43 µs in two runs at another time, so the goal of 1.4 times is far off.
Timers take 0.9%. Nothing was changed. Fewer events would need fewer threads per gateway, and so volumes that move between threads.
