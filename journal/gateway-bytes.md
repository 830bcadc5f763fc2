# The gateway's cost per byte and per request

At mixed sizes the gateways' threads saturate first. A profile of one gateway at its peak on an Intel machine with AVX-512:

| Pass over a written byte | Times | Share of the gateway |
|---|---|---|
| The kernel's copy from the guest's socket (and from the servers' for reads) | 1 | 7% |
| CRC32C | 1 | 3% |
| AES-GCM | 3 | 15% |
| Clearing new socket pages (`init_on_alloc`) | 3 | 9% |
| The kernel's copy into them | 3 | 7% |
| `memmove` | Only at a frame's ends | 3% |

Allocation was negligible (0.002 heap buffers per request), and so were full sockets. At 4 KiB the kernel takes 56%, of which the TCP sends are 24, and
no function of Kobalt has 1%. So the changes aim at the send path, the cipher and the number of sends.

## Method

The shared machine's rate varied between 31,000 and 76,000 IOPS within minutes, which hid every change in runs of 2 s. The figures for single changes
come from one cluster on 12 cores, in which a temporary switch alternated the variants every 100 ms, 24 times each. They are the median (quartiles) of the
rate's ratio within a round. The gateway had one thread, so that it alone was the bottleneck.

A first series with three gateway threads showed no gain from `splice`, and it was nearly dropped. The six servers were saturated too.

## Sending by reference

| Variant | Mixed sizes | 1 MiB writes |
|---|---|---|
| `vmsplice` and `splice` | 1.06 (1.01 to 1.20) | 1.07 (1.06 to 1.13) |
| And huge pages | 1.13 (1.04 to 1.27) | |
| And prefetching the cipher's output | 1.08 (1.01 to 1.28) | |
| **And both** | 1.24 (1.12 to 1.31) | 1.13 (1.07 to 1.23) |
| Encrypting into hot memory, then `memcpy` | 1.02 (0.94 to 1.16) | 1.00 (0.93 to 1.05) |
| Plain `send`, with flushes of 64 KiB instead of 240 | 1.00 (0.80 to 1.05) | |

The guess was that the clearing and the copy would simply vanish. Instead the cipher rose from 15 to 27%: the clearing had paid for the cache misses of the
destination. Prefetching it between steps of 1.5 KiB hides them, and costs the cipher up to 15% on hot memory, as for the servers' replies.

Switching it off in the final build gave 0.87 (0.82 to 0.92) at mixed sizes.

The hard part is to know when the memory is free. `MSG_ZEROCOPY` reports that, but copies for a peer on the same host. `SIOCOUTQ` counts only unacknowledged
bytes, and a local peer's receive queue still refers to the pages. A reply proves that its request was read, and needs no new message. So only
requests are sent this way. The servers' replies would need an acknowledgement from the client, and guests' sockets would expose reused plaintext.
`libkobalt` does not use it, because `splice` can raise SIGPIPE.

## AES-GCM with VAES but without AVX-512

Nanoseconds per record on hot memory, on the Intel machine with libipsec-mb restricted to the code that it runs on Zen 3:

| Record | libipsec-mb, encrypt; decrypt | Own code |
|---|---|---|
| 90 bytes | 81; 50 | 133; 135 |
| 4,200 bytes | 780; 780 | 610; 570 |
| 16,384 bytes | 2,850; 2,930 | 1,990; 1,860 |

A library would have been preferable. On that machine libgcrypt 1.10 took 186 µs per MiB and OpenSSL 3.0 took 195, against libipsec-mb's 179; they were not timed on Zen 3.
The code has no tables and its control flow depends only on sizes, so a comparison with OpenSSL at all 16,385 sizes covers it well.
In the cluster it gave 1.15 (1.03 to 1.27) at mixed sizes, 1.17 (1.08 to 1.25) at 1 MiB reads and 1.06 (0.97 to 1.15) at 4 KiB.

**It is not in the product.** A cipher should come from a maintained library: a comparison with OpenSSL shows neither the absence of side channels nor
what a later compiler does, and CI's processors would run the code only in its unit test. The [patch](../experiments/avx2_cipher/avx2_cipher.patch) keeps it.
The figures from Zen 3 in this file include it.

## Windows of a saturated thread

With the gateway as the bottleneck, its link's window fell to 2 MiB and large requests were halved on average. Each piece costs CPU time, and a
split read is copied once more, so the gateway lost capacity just when it had none.

| Variant | Mixed sizes | 1 MiB reads |
|---|---|---|
| Windows that tolerate 50 ms more delay (for reads, also four times as large) | 0.97 (0.87 to 1.08) | 1.05 |
| No splitting | 1.08 (1.02 to 1.25) | 1.41 |

Neither can be the rule, because slow links need both. No splitting behind a closed window also [lost a third](cost-per-byte.md) at 1 MiB writes. The thread's own busy time tells
the cases apart: a thread that is busy for two thirds of its time moves hundreds of megabytes per second. It now splits nothing, and keeps windows of a few requests.
The price is a queue of up to 4 MiB where the link and the thread are full together, or 2 MiB at one server with a slow link.
That was a wrong assumption, as an independent test by a model showed: reads of unwritten space saturate a thread without using its link. On a 1 Gbit/s uplink, a quiet
guest's p99 beside such a reader and a writer rose from 4.2 and 4.8 ms to 21 and 25. So the rule now also needs a measured 400 MB/s in that direction. The figures below predate this.
Saturated *servers* still look like a full link, since their time in the socket is not reported.

The built rule gave 1.07 (0.97 to 1.37) at 1 MiB reads, 1.06 (1.00 to 1.18) at 1 MiB writes and 0.96 at mixed sizes, so much less than the 1.41 above. The windows
outlast a switch, which may hide part of it. In alternating runs of 2 s at mixed sizes, the p99 fell from 55, 60 and 69 ms to 41, 50 and 37, and the median rose from 4.9 to 6.2 ms.

## Reads join the iteration's other requests

A read went to the server with the least pending work, which is exactly one that the iteration was not sending to yet. Send calls of gateway and servers per 4 KiB I/O on 40 servers, single runs:

| Pending requests accepted | 0 | 2 | 8 | 100 |
|---|---|---|---|---|
| Sends | 1.39; 1.39 | 1.29 | 1.23 | 1.23 |

Four were chosen, because a stalled server gets that many more reads. On six servers it changes nothing: 1.00 (0.90 to 1.12).

## Together

An idle virtual machine with 32 AMD Zen 3 cores, three alternating runs of 2 to 4 s per load without a fault, and the main job's 360 guests on volumes of 8 MiB (4 on 40 servers).
The host withheld 20, 30 and 104 s of CPU time from the old runs, and 77, 9 and 33 s from the new ones, which explains most of the spread.

| | Before | After |
|---|---|---|
| Mixed sizes, thousand IOPS | 68.6, 65.4, 64.4 | 68.2, 77.2, 70.7 |
| Gateways' µs per I/O; servers' | 147, 145, 149; 227, 220, 223 | 118, 121, 118; 219, 200, 210 |
| Worst second's p99 at 53,000 IOPS, ms | 42, 185, 520 | 26, 11, 24 |
| The same at 65,000 | 386, 973, 1,342 | 80, 13, 22 |
| 1 MiB reads of four guests, MiB/s | 3,947, 3,951, 3,414 | 4,398, 4,941, 4,749 |
| 1 MiB writes | 1,539, 1,562, 1,407 | 1,866, 2,135, 2,173 |
| 4 KiB, thousand IOPS | 427, 442, 297 | 481, 538, 446 |
| Worst second's p99 at 330,000 IOPS, ms | 11, 82, 671 | 36, 3, 37 |
| 4 KiB on 40 servers, thousand IOPS | 347, 410, 272 | 310, 437, 405 |
| Worst second's p99 at 170,000 IOPS, ms | 7, 15, 214 | 94, 8, 7 |

## Not changed

- **Reads during a rebuild.** Through a server's loss and rebuild at 150,000 IOPS, 1,000 reads sent 1,003 requests for data and 1 for versions, and 0.03% of
  all I/Os met a refusal for the epoch. Nothing is left to gain there.
- **A larger send buffer** for guests' Unix sockets: 1.00 (0.98 to 1.04) at 1 MiB reads.

## What is left

The servers take two thirds of the CPU time at mixed sizes, and 84,000 IOPS were not reached on Zen 3. A write is still encrypted and sent three times.
A 1 MiB read still passes the kernel's clearing and copy in the server, and again towards an NBD guest, where that is a third of the gateway's time.
