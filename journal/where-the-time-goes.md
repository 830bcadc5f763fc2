# Where the time goes

## The questions

One machine cannot answer these, because its servers share cores and its load is a hundredth of the customer's.

1. Do 400 servers carry 2 million IOPS from 25,000 guests while one is lost and rebuilt, and where does the time go? That needs 400 machines.
2. What breaks first under more load, with mixed sizes, when a rack is lost and when 20 servers join?
3. Are the rack's loss and the expansion within 1.5 times the control's p99 when servers share no cores?
4. Does every acknowledged write survive a real power loss of all servers and monitors, and what do three sites 2 ms apart cost? About 40 machines suffice.

## The run

One run of 9851286 with `bench/machines`, on 420 virtual machines with 4 cores and three monitors with 8. Each of 400 had a server, a gateway
and 63 guests, six of which send 90% of its requests. They formed 20 racks, with TLS, encrypted disks, a 1 MiB index cache and a `rebuild_delay` of 5 s.
The load was open loop, 4 KiB, 70% reads, and every read was verified. No guest had an error or read wrong data.

- **The network is a tunnel:** one thread on each machine's own cores, with a round trip of 2 ms when idle. Speeds vary between runs, and
  processors by up to a factor of two.
- **The hosts withheld CPU time:** 0.2 cores from the median machine, and 1 to 2.3 cores from up to 33 machines. We call those *starved*.
- **The disks were files on tmpfs**, 1.9 GB per server, not aged. In a trial on eight machines, 5,000 IOPS kept the virtual disks 88% busy.
- Three machines lacked links to some others, and were drained after the fill. Two more missed the start of the load. That left
  **397 servers and 24,885 guests**.
- The machines saturate at **1.94 million IOPS**, with a median of 69 ms. So the server was killed at 80% of the customer's rate, 4,000 per
  machine. The other phases ran at 2,000, where the tunnel's queue hides less.

## The table

| Phase | Limit, and how it was counted | 50% | 90% | Last | Why the last were last |
|---|---|--:|--:|--:|---|
| Start, until a server has compared its copies | 3 s: two epochs, and the 1.3 s of work of a tunnel's thread | 15 s | 15 s | 46 s | A fault: the missing links, and one starved machine. All served after 2.7 s; the comparisons are spread over time on purpose. |
| Create and attach 25,200 volumes by 50,400 commands | 16 s: the leader's thread, without its idle load | 37 s | 38 s | 41 s | Slower machines: the last five lost 1.2 to 1.6 cores. |
| Fill, 642 MB per machine | 6.6 s: the work of a tunnel's thread | 11 s | 16 s | 30 s | Slower machines. A second fill took 10, 15 and 41 s, and its last five lost 1.0 to 2.4 cores. |
| Detection, from a server's pause until a server has the replacement's epoch | 5 s: `rebuild_delay` | 5.8 s | 5.8 s | 5.8 s | No tail at a resolution of 1 s. The monitor knew after 2.8 s. |
| Rebuild of its 1.9 GB, from the replacement | 0.1 s: 5 MB per survivor at the fill's 125 MB/s, and the epochs' round trips | 2.6 s | 3.6 s | 4.2 s | Waiting for four more epochs. After the kill at 1.58 million IOPS, nine tenths took 5.6 s. |
| Expansion by 20 servers, until a new server has its data | 15 s: 1.9 GB each at 125 MB/s | 88 s | 88 s | 101 s | Waiting for the monitor, which begins 210 of the 9,500 moves every 2 s. The last one was starved. |

Requests, in milliseconds, from each phase's third second. The limit is the control: the same guests, NBD, RPC and TLS on the same
machines, to servers that store nothing. ICMP echoes between all machines ran throughout.

| Phase | IOPS | Median (control) | p99 (control) | Worst second's p99 (control) | Longest | ICMP median, p99 |
|---|--:|--:|--:|--:|--:|--:|
| Steady | 790,000 | 3.5 (3.7) | 66 (76) | 80 (113) | 453 | 2.6, 64 |
| A server is paused and rebuilt | 790,000 | 3.4 (3.7) | 73 (76) | 128 (113) | 738 | 2.6, 61 |
| Expansion, first 47 s | 790,000 | 3.0 (3.7) | 60 (76) | 73 (113) | 1,476 | 2.3, 56 |
| **A server is killed and rebuilt**, while the expansion continues | 1,580,000 | 13.6 (8.0) | 235 (260) | **336** (361) | 6,979 | 11, 160 |
| Mixed sizes, 75% writes | 237,000 | 3.5 (3.3) | 67 (86) | 86 (132) | 6,040 | 2.1, 56 |
| Saturation, while the three machines are drained | 1,940,000 | 69 (15) | 1,409 (856) | 2,148 (1,007) | 5,503 | 50, 410 |

Each control lasted only 6 to 10 s. The one at 1.58 million was still draining the backlog of its first seconds: its last second had 159 ms.
Kobalt's seconds before that kill had 176 to 210 ms.

Shares of a machine's four cores, up to the 90%, from `/proc/stat` and `schedstat`. No time was on disk.

| Phase | Computing: Kobalt | Guests and sampler | Sending: the tunnel | Interrupts, kernel threads, commands | Stolen | Idle | Idle, waiting for |
|---|--:|--:|--:|--:|--:|--:|---|
| Start | 2% | 0% | 2% | 4% | 4% | 88% | The timer that spreads comparisons |
| Attach | 1% | 1% | 2% | 6% | 4% | 88% | The monitors: the leader's thread was 63% busy, the others' 33% |
| Fill | 15% | 1% | 11% | 14% | 9% | 50% | The network: a write took 111 ms, 3 of them in a server |
| Steady | 12% | 4% | 11% | 14% | 10% | 49% | The next arrival, and the network |
| The control | 13% | 4% | 12% | 14% | 9% | 48% | |
| Detection and rebuild | 12% | 4% | 11% | 14% | 10% | 49% | The same; the repair waits for epochs |
| Expansion | 12% | 4% | 11% | 14% | 8% | 51% | The same |
| The kill at 1.58 million | 18% | 6% | 15% | 20% | 7% | 33% | The tunnel's one thread, which ran or was runnable 79% of the time |
| The control | 17% | 5% | 15% | 19% | 8% | 35% | |
| Saturation | 22% | 6% | 17% | 18% | 12% | 25% | The same |

| A read's mean time, ms | In all | Between guest and gateway | Gateway and network | In the server |
|---|--:|--:|--:|--:|
| At 790,000 IOPS | 6.7 | 1.1 | 5.5 | 0.09 |
| At 1,580,000 | 28.2 | 6.3 | 21.5 | 0.38 |

## What it shows

- **The data path is at these machines' limit.** Server and gateway together use 246 µs per I/O at 2,000 IOPS and 181 µs at 4,000; the control
  uses 250 and 166. Over half of it is in the kernel, and wake-ups lead the profile. With mixed sizes it is 640 against 400 µs.
- **The slowest 1% belong to guests on starved machines.** The tenth of the machines with the most stolen time sent 89 to 97% of them in each phase
  below saturation. The better half had a p99 of 14 to 16 ms at 790,000 IOPS, also through the pause and the expansion, and of 66 ms at 1.58 million.
- **Slow servers do not spread their slowness.** The most starved servers received 16 to 70 reads a second, against a median of 1,335. The control,
  which reads from a fixed replica, gave the better half 36 ms.
- **A starved server stays behind.** After the second fill, 300 partitions lacked a third copy, and 25 still did a minute later. Two starved servers
  were catching up, at 2.5 and 20 MB/s.
- **Rebuilds and expansions wait for epochs, not for data,** but only because a partition has 4 MB here and 80 GB at the customer.
  `get_max_rebalance_begins` makes any expansion last about 90 s, to bound the TLS handshakes. Copying 40 TB takes hours, so we left it.
- **The leader's thread is 21% busy in an idle cluster** of 400 servers and 400 gateways, and 27 to 36% under load. At 1,000 of each, that would be 50 to 90%.
- **What breaks first is a starved machine.** At 3,500 and 5,000 IOPS per machine, one server each missed its heartbeats for 5 s, was replaced, and
  rejoined within 4 s. The default `rebuild_delay` would have moved nothing. The others served what was offered.

What stands in the way of a lower p99 is the machines: an ICMP echo's p99 is within a third of the guests' in every phase but saturation.
They cannot show whether Kobalt stays under 20 ms at 2 million IOPS. That needs dedicated cores and real network interfaces.

## Three sites, a rack and a power loss

36 servers with 2 cores, 12 in each site, and 12 separate hypervisors with 756 guests at 36,000 IOPS. The round trip between sites was 4 ms,
2 more than within one. One run each. Some hypervisors were starved here too, so single seconds vary by a factor of three.

| Phase, on tmpfs | Median, ms | p99 | Worst second's p99 | Over the two controls' (185 and 159) | Longest | Repair, from the event |
|---|--:|--:|--:|--:|--:|--:|
| The controls | 5.0, 5.8 | 94, 94 | | | 453, 386 | |
| No fault | 5.8 | 138 | 189 | 1.0 to 1.2 | 344 | |
| A rack of three is killed | 5.4 | 138 | 201 | 1.1 to 1.3 | 403 | 13 s, with the delay of 5 |
| Three servers join | 5.5 | 122 | 206 | 1.1 to 1.3 | 512 | 25 s |
| A site is killed | 5.6 | 71 | 147 | 0.8 to 0.9 | 327 | None, as designed |

So the rack's loss and the expansion stay within 1.5 times the control, as the expansion does at 397 servers. But noise of 100 ms would hide
anything smaller. The earlier 789 ms of a rack at 100 machines did not recur at 36; at 400 it was not measured.

A second cluster on the same machines used their virtual disks. At 1,000 IOPS per server the median disk was busy 68% of the time, and a write spent 6.5 ms
in a server, of 13.4 in all. Then all servers and monitors lost power under load, with their unflushed writes and runtime directories.

| From the restart, 1 s after the loss | |
|---|--:|
| A monitor leads | 2.0 s |
| 50% and the last of the servers serve | 4.1 and 5.3 s |
| The last waiting request completes | 17 s |
| Every partition is healthy | 28 s |

Every read during the run, and a final read of all 756 volumes, returned the acknowledged data. The last were waiting for one starved server:
the others of its site had recovered after 10 s, but those of the other sites, which share partitions with it, needed 16 to 24 s. After a machine's crash,
a partition [waits for its other members](../docs/reference/guarantees.md#waiting-for-a-dead-server).

## The cause that we fixed: a busy server paced its own recovery

The starved server's 300 partitions recovered at 3 to 7 a second. That is the bound of `ComparisonPacer`: 2 s between comparisons, or 0.25 s on an open
connection. Its interval grew with the lateness of the server's timers, times the size of the *cluster*. That suits 1,000 servers on one machine, for which
it [was made](bug-hang-114-mass-restart.md). But one busy machine among 400 could take 365 peers × 2 s, or 12 minutes, to compare its copies. The factor is now the number of
servers with the same host label or IP address, so a server with its own machine is not paced, and a development cluster is paced as before.

| 100 servers with separate loopback addresses; one restarts, and is stopped for 4 ms of every 8 | Three restarts, until it has recovered |
|---|--:|
| 9851286 | 9.5, 8.2 and 10.5 s |
| Paced by colocated servers | 1.1, 1.0 and 2.2 s |

The machine was busy with compilers. We then repeated the power loss once with this change, on other virtual machines, of which one again lost a core.
The longest I/O took 11 s instead of 18, every partition was healthy 12 s after the restart instead of 28, and all data was read back. Other machines and
other commits may account for part of that. The run at 400 servers was not repeated.

## What went wrong in the measurement

- The control repeats a read for ever, so the missing links stopped ten machines, and the first barrier waited for them. It now drops late machines.
- We killed the three badly linked servers at once. That stalled the three partitions which two of them shared, as it must, until they were started again and drained.
- The machines' time ran out before the rack's loss, a load of 2.8 million IOPS and the final read of all data. The first, shorter load did end with that read.
