# The speed of one guest

`bench/guest_speed --libblkio-fio PATH --seconds 3` ran on release 0.1.0 and on this version alternately, three times
each, on an otherwise idle 32-core AMD EPYC virtual machine. It uses one 4 GiB volume, six servers on tmpfs, TLS, and fio
with 4 KiB requests in four jobs at depth 64. fio takes the guest's role, so no figure includes the cost of virtualization.
The tables give medians, with the range in parentheses. The host withheld 12 s of CPU time during the new version's third run.

## Each change

| Path | Thousand IOPS, 70% reads | Only reads | Gateway's µs per I/O | Servers' µs per I/O | Depth 1: read, write, µs |
|---|---|---|---|---|---|
| 0.1.0, QEMU's NBD client | 21 (19–23) | 27 (25–27) | 44.1 | 87.0 | 290, 375 |
| 0.1.0, fio's NBD client | 77 (60–87) | 121 (115–126) | 13.1 | 35.4 | 260, 284 |
| New [client](client-cpu.md), [TLS](tls-record-layer.md) and servers; fio's NBD client | 100 (79–110) | 132 (127–135) | 10.0 | 26.6 | 181, 219 |
| [vhost-user](vhost-user.md) on one thread | 132 (123–133) | 174 (172–178) | 7.6 | 25.5 | 153, 207 |
| vhost-user on [several threads](client-threads.md), the default | 208 (182–215) | 229 (213–297) | 21.9 | 27.2 | 167, 209 |
| fio's NBD client, several threads | 166 (146–175) | 211 (81–218) | 22.1 | 31.2 | 242, 237 |

The CPU times are for 70% reads. In the first row, fio reaches the NBD client through `qemu-storage-daemon`.
The gain from the first row is tenfold, and a factor of 3.7 in it comes from bypassing
QEMU's NBD client. A guest that stays on NBD still has that client; it was not measured with the new gateway.

## Roofline

| Resource | Cost per I/O | Limit | Reached |
|---|---|---|---|
| One gateway thread | 7.6 µs | 132,000 IOPS | 132,000 |
| Six servers with one thread each | 27.2 µs | 220,000 IOPS | 208,000 |

So the servers limit this cluster. Several threads give 1.6 times the rate for 2.9 times the gateway's CPU time per I/O.
That is why a volume gets a helper only when its thread is saturated. The extra cost was not profiled; each helper has its
own connections and therefore smaller batches. [The comparison with Vitastor](earlier-figures.md#one-volume) is a separate run.

## The cost of helpers

Commit 69c8965, whose servers have several threads, ran the 70% job on a 2 GiB volume. Each cell has three alternating
rounds, and each of those is the mean of two runs of 2 s. The host withheld 24, 12 and 3 s of CPU time in the rounds.

| Gateway | Thousand IOPS | Gateway's µs per I/O | Servers' µs per I/O |
|---|---|---|---|
| One thread | 85, 95, 116 | 11.5, 10.6, 8.7 | 41, 41, 33 |
| Four helpers at most; data is copied between threads | 115, 104, 156 | 22.1, 23.4, 25.9 | 47, 52, 54 |
| The same without the copies (kept) | 120, 173, 186 | 21.8, 22.2, 21.4 | 48, 45, 43 |
| Two helpers at most, without the copies | 111, 152, 167 | 22.2, 17.9, 16.5 | 48, 42, 39 |

Passing buffers was faster in each round, by 4 to 66%, but the rounds differ by as much. Two helpers save up to a quarter of the
gateway's time and lose a tenth of the rate, so the limit stays at four. Spreading still doubles the gateway's time per I/O.

A clone's read of an unwritten block starts from a timer of 1 µs. Starting it at once did not help: a clone had 53, 51 and 56%
of a plain volume's rate, against 60, 72 and 57% with the timer, on a noisy host. The timer stays.

## Neighbours and idle volumes

A second volume on the same thread writes at 200 IOPS, one request at a time. Its p99 latency:

| The first volume runs | 0.1.0 | Now |
|---|---|---|
| Block status queries | 371 ms (371–438) | 1.7 ms (1.6–2.1) |
| Write zeroes | 179 ms (126–257) | 5.5 ms (4.3–6.3) |

Both now [cost by the data](../docs/internals/client.md#discards-block-status-and-clones) in their range. A gateway with 300 idle
volumes uses 0.5% of a core (0.3–0.5).

## Threads that take volumes

In the main job on an idle machine, each of a gateway's eight threads was 30 to 45% busy, and the gateways took 40 µs per I/O, over half
of it in the kernel. Each thread has its own connection to every server, so nearly every message had its own system call and wake-up.

36 NBD guests on three gateways, closed loop for 2 s, with helpers disabled and the servers' loops bound to threads. One run each, with
priority over compilers that kept all cores busy, so only the CPU times are dependable:

| Threads | 4 KiB: thousand IOPS | Servers + gateways, µs | Mixed: thousand IOPS | Servers + gateways, µs |
|---|---|---|---|---|
| 8 | 201 | 24.4 + 23.2 | 51 | 131 + 89 |
| 4 (chosen) | 260 | 18.7 + 14.7 | 64 | 102 + 61 |
| 3 | 239 | 19.0 + 14.1 | 49 | 131 + 75 |
| 2 | 275 | 19.9 + 12.1 | 62 | 111 + 59 |
| 1 | 289 | 20.7 + 9.3 | 37 | 117 + 59 |

One thread is cheapest, but collapsed in the open loop (p99 117 ms at 172,000 IOPS, against 14 to 22). Four keep a thread for each of
four fast vhost-user volumes. The other threads remain as helpers, and a volume's bytes now count toward the rate that earns it one.

Not built: moving a volume between threads by load. It would give each load its best count, but an attachment's state and its guest's
connections would have to change loops without a commit.

Wrong guess: a first profile showed each server under one core, which suggested a lock or a window. The daemons had merely lost their cores
to the compilers.

## Decrypting into the frame

When a received piece lies within a large frame, the record layer decrypts it into that frame's buffer, which saves one copy. A prototype
that did so for each record gained 11% at 1 MiB reads. Delivering each record separately would have changed the batch sizes from which
`FrameStream` infers an overload, so only a piece that fits entirely takes this path. This variant's gain was not measured alone.
[Decrypting record by record](cost-per-byte.md) has replaced it.
