# Scaling

The question was what grows faster than it should at 1,000 servers, 25,000 clients and 40 TB disks.
[docs/reference/scaling.md](../docs/reference/scaling.md) has the results. Figures marked *loaded* were taken with a load
average near 100 on 32 cores.

## How to run 25,000 clients honestly

| Option | Outcome |
|---|---|
| One `Client` with many attachments | Rejected: they would share an epoch and one lease renewal, which is what is under test. |
| A `Client` each, with its own sockets | A monitor would need 25,000 descriptors, and the limit is 20,000. |
| Sharing maps between clients | Would save 50 GiB, but changes the product for a benchmark. |
| A `Client` each, behind a relay in memory | Chosen. Only sockets are shared, and the relay can withhold the map from chosen clients and count the deposed server's acknowledgements. |

Cutting the stale clients off from everything but the deposed server would have been simpler, and
weaker: they could never have formed a quorum, whatever the epoch check did.

## The attach storm

The first runs passed: 25,000 attaches in 7.9 s. They used 4,096 partitions to save memory, and 64
pending attaches per process, and that hid a bug. With the default 65,536 partitions and every request
sent at once, each reply carries the whole map, 270 KiB or more. The leader finished a batch of 2,048
in one step of its loop, and lost the election meanwhile.

| 8,000 clients at once, *loaded* | Time | Peak memory of a monitor | Unplanned failovers |
|---|---|---|---|
| A map copied into each reply at the commit | 12.0 s | 1.7 GiB | 1 |
| Maps paced at 1 MiB per millisecond | 9.6 s | 0.4 GiB | 0 |

Pacing before the commit was rejected, because requests would pile up again behind a slow etcd. After
the commit a waiting reply holds no map, and gets the newest one when its turn comes. A client that has
the current map does not wait. The leader still reaches 1.1 GiB with 25,000 clients, presumably in send
queues, since the pace ignores how fast they read. Next: return a few server addresses in place of the
map, so that 400 servers share those 6.5 GiB.

## Suspects that were fine

- **Generation tables.** With 25,000 attached volumes the largest server has 19 to 22 MiB.
- **Lease renewals.** 25,000 per second cost the leader 0.3 cores.
- **Idle CPU.** 0.75 cores at 1,000 servers over 10 s, and 1.3 to 1.5 over 70 s. The longer window
  includes closing the connections of the start, and we publish that one.
- **The comparison of all partitions.** It opens 330,000 connections, and the start that includes it
  takes 105 CPU-seconds: 0.1 s per server. On one machine it is a trap, though. The first probe showed
  a p99 of 3 s while servers were added, in the seconds in which 500,000 idle sockets timed out. The
  benchmark now waits for that before it starts the load.

## Rack loss and expansion on one machine: the first attempt

| Worst second's p99, 1,000 servers | One server | A rack | 20 added |
|---|---|---|---|
| Every epoch scans all rows on each server, *loaded* | 62 ms | 285 ms | 134 ms |
| Only the changed rows, quiet machine | 17 ms | 386 ms | 120 ms |

A profile of the first version shows 20 to 28 busy cores for 300 ms after each large epoch, against 6
otherwise: about 7 ms per server. It is flat. The scan was the largest item of ours, at 5%, and the rest
is wake-ups, TCP and small allocations for some 23,000 digest requests (3,900 rows, six pairs each).
The commit epoch repeats them, because a changed row forgets its merges.

Limiting each server to about 20 comparisons per second would spread that out. We did not build it:
it would stretch a check round to 16 s on real clusters, where 7 ms per machine is no problem. What
would help everywhere is to keep the merges of members that stay in a row across the commit, and to
skip the survivors' requests to an empty newcomer.

## Rack loss and expansion on one machine: spreading

We built it after all. A few milliseconds per server do matter on a real cluster, because all replicas
of a partition spend them at the same instant, and no quorum hides that.

Each row is one run at 1,000 servers with half the benchmark's data, under a profiler, while compilers
used 10 to 16 of the 32 cores. So the p99s only rank the versions. *Extra CPU* is that of the servers
above the steady load, from the replacement until the rack is rebuilt.

| Version | p99: one server, a rack, 20 added | Extra CPU | Idle cores |
|---|---|---|---|
| Before | 122, 772, 554 ms | 31 s | 1.71 |
| A: comparisons spread over 2 s; no merges from newcomers, none repeated at the commit | 226, 923, 327 ms | 34 s | 2.60 |
| B: paced activation, no map in heartbeats during staging, only changed rows, one HMAC context, idle peers closed after 5 s; 3 s | livelock | | 24 |
| C: full comparisons spread over 25 s, not 10; kept off ten of the compilers' cores | 3, 41, 26 ms | 29 s | 0.99 |
| D: retries to silent peers spread too; 4 s, none in the first eighth | 4, 37, 17 ms | 17 s | 0.95 |

What the profiles attribute to single changes:

| Change | Its own effect |
|---|---|
| Spreading (A) | The peak after a rack's epoch fell from 30 busy cores to 23. The total rose although A sends a third fewer requests: a request that comes alone pays for its own wake-up and cold caches. |
| A list of the changed rows | `follow_map` per rack: 1.1 to 0.2 CPU-seconds. The earlier version still scanned 65,536 change epochs. |
| One HMAC context per thread | libcrypto per expansion: 4.0 to 2.5 CPU-seconds. OpenSSL 3 looks up the algorithms by name in every `HMAC` call. |
| Closing idle peers after 5 s | The servers' idle CPU: 2.16 to 0.60 cores. The difference was the closing of 330,000 connections a minute after the start, which now belongs to the start. |
| Spread retries | `connect` per rack: 2.5 to 1.8 CPU-seconds. Three members per row had retried the dead server four times a second. |
| 1 ms of spread per changed row | At 400 servers on 16 cores, a rack's p99: 587 to 33 ms. That rack has 9,800 rows, and a period by servers alone gave it 1.6 s. |
| Returning trimmed buffers to the kernel | The largest of 400 servers: 22.6 to 20.1 MiB. Its heap had 8.0 MB, of which 3.1 were in use. |

Paced activation, the heartbeat change and the two skipped kinds of merge were not measured alone.

- **A looked like a failure**, with a p99 of 300 ms while a third of the free cores idled. Above about
  75% of the machine, the client threads stayed on busy cores, some with compilers. The p99 here is
  therefore a step function of the peak CPU use, which is why the peak counts and not the total.
- **B was a metastable overload.** The start's 330,000 connections in 3 s starved the monitors. As we
  read it, servers took the gap in their heartbeats for their own absence and compared everything again,
  over connections that had closed meanwhile. It lasted until the benchmark gave up. At 25 ms per server a
  full comparison fits into the machine, and the loop cannot sustain itself.
- **Pacing the staging too** was rejected. A restart or an attach hands out the epoch at its commit, and
  requests fail on every server that has not been staged yet.
- **The cost:** `kobalt wait --healthy` takes 25 s at 1,000 servers, and a rebuild starts up to 4 s
  later, after a delay of 300 s.

With the machine to itself and all the data, the final version had a p99 of 0.9 to 1.8, 2.0 to 6.7 and
1.3 to 7.9 ms in three runs, against 17, 386 and 120 ms for the first attempt.

## A rack's loss: the periods of its epochs coincided

Later, epochs were limited to 4,096 rows, which undid the spread of 1 ms per row: a rack's 9,800 rows began in three epochs within 200 ms, and all three spread over the same 4 s.
A trace at 380 servers on 12 cores showed 9 to 10 busy cores for those 4 s, against 3, and each commit on top saturated them for 40 to 80 ms. The profile was flat.
`SpreadSchedule` now puts the periods one after the other. Racks of one cluster were lost in turn, without TLS, while compilers used the other cores:

| Periods | Worst second's p99, ms | From the kill until healthy, s |
|---|---|---|
| Coinciding | 27, 25, 27 | 11.0, 10.7, 10.5, 10.6 |
| Consecutive, for every epoch that requests a merge | 5, 45; in another cluster 86, 13 | 20.3, 21.6 |
| Consecutive, only for epochs that begin moves (chosen) | 6; in another cluster 5, 3, 28, 67 | 14.4, 17.8; 14.3 to 14.8 |

In the second variant the commits kept the schedule full, and their few merges waited 8 s. The 45, 28 and 67 ms were each a cluster's third or fourth
loss, and the last two used 50 to 80% more CPU time than the first; the cause was not traced. In the cluster with 86 ms the start was 40% slower too.
The cost is that a rebuild's last rows start up to 25 ms per server later, which changes nothing where one epoch already fills that period.

At first the load stopped at the fourth rack without an error, so those losses have no p99. Its warnings about dead servers had filled a pipe that the benchmark
read only at the end. It now reads throughout.

## Reconnecting 19,000 connections

It took 11 to 38 s, and Kobalt was not the cause: 45 of the load generators' 55 CPU-seconds were the
kernel's search for a source port. All clients had one address and 28,232 ports, of which the closed
connections held 19,000. In a namespace with every port and no `TIME_WAIT`, the same storm took 3.5 s.

## The cost of a request that comes alone: not reduced

With 1,000 connections the servers spend 107 to 116 µs per I/O. Half is `sendmsg`, which on loopback
includes the receiver's TCP, and 27% is waking the client's thread on an idle virtual core. Kobalt's own
code is 25%, and its largest function 2%. The 10% of replica comparison in an earlier profile did not
recur (0.1%); presumably the minute's routine comparison fell into those ten seconds.

## 100 machines: the first attempt

The first run at 6 machines had one second of 128 ms, when the replacement's epoch changed 32,768 rows.
After epochs were limited to 4,096 rows and repair was paced differently, the worst second had 9 ms.

At 100 machines the p99 alternated between about 14 and 22 ms from second to second, before the cut
too. We guessed that the cause was the benchmark, whose clients all polled the monitor every 2 s. That
was wrong: with one observer the alternation remained, and the run was worse (64 against 24 ms). The
cause is not known. The machines were 78 to 88% busy as seen from outside, mostly with work other than
Kobalt's, and one sample showed 6% of stolen time.

| Peak IOPS per server, by depth per thread | 32 | 128 | 512 | 2,048 |
|---|---|---|---|---|
| 6 servers | 15,400 | 30,500 | 33,900 | 32,100 |
| 25 servers | 11,300 | 20,800 | 34,200 | 30,000 |
| 100 servers, first run | 8,800 | 13,300 | 20,900 | 23,800 |
| 100 servers, second run | 8,800 | 13,400 | 21,200 | 27,000 |

The likely cause is that the same depth over more connections puts fewer requests in each packet, and a
packet through the tunnels is expensive: 25 servers at depth 512 match 6 at depth 128. But 100 at 2,048
do not, so the hosts' shared capacity may limit too. Next: measure the tunnels alone with all-to-all
echo traffic, and repeat on machines with real network interfaces.

## 100 machines: packets

The tunnel of each machine is one thread, and its cost is per packet. Five machines with 20 server
processes each gave a client the connections of 100 servers:

| Packets received and sent per I/O | 5,000 IOPS | Depth 512 | 2,048 | 8,192 |
|---|---|---|---|---|
| 5 servers | 1.7 and 1.9 | 0.12 and 0.24 | 0.10 and 0.26 | |
| 100 servers | 1.7 and 2.1 | 1.1 and 1.5 | 0.5 and 1.1 | 0.3 and 0.7 |

That confirms the guess, and shows that depth 2,048 was not the peak, so the benchmark now goes to 8,192
at every size. Holding requests back to fill packets would help only queues of tens of milliseconds, and
was not built. Servers with eight cores in place of four did not lower the p99 at five machines (12 ms
before the cut in both runs).

## 100 machines: missed again

The final runs were worse than the first attempt: a p99 of 134 and 117 ms at 100 machines, and 33 ms at
25. This time every machine recorded its stolen time in the second run, and it explains the clients'
p99s (correlation 0.95): the median machine lost 0.13 cores, and four clients 1.4 to 2. Two of them were
also the outliers of the first run. They send 4% of the requests, so they alone set the p99. We did not
replace them, and publish the runs as they were.

To check for a regression, the builds of both attempts alternated twice on the same six servers at 5,000
IOPS each. The median client's p99 was 8.9 and 10.9 ms for the old one, and 9.0 and 11.7 ms for the new,
while single clients varied from 7 to 20 ms. That shows none at six servers; it was not done at 100.

| Peak IOPS per server, by depth per thread | 32 | 128 | 512 | 2,048 | 8,192 |
|---|---|---|---|---|---|
| 6 servers | 13,500 | 30,100 | 42,400 | 46,300 | 43,000 |
| 25 servers | 9,300 | 17,800 | 35,000 | 44,600 | 38,500 |
| 100 servers, first run | 7,200 | 11,400 | 19,100 | 27,300 | 24,700 |
| 100 servers, second run | 7,300 | 11,600 | 19,400 | 27,500 | 29,300 |

We expected depth 8,192 to close the gap, and were wrong. The share even fell, from 80% to 63%, because
the peak at 6 servers rose by a third and the tunnel-bound one at 100 hardly did. So holding requests to
fill packets deserves a trial after all.

The published figures of those runs, which the next section supersedes:

| | 6 servers | 25 servers | 100 servers, two runs |
|---|---|---|---|
| Worst second's p99 before the cut, and from it on, ms | 17, 18 | 24, 33 | 111, 134 and 111, 117 |
| p99 of the affected partitions, ms | 15 | 23 | 62 and 84 |
| Longest I/O, ms | 48 | 92 | 587 and 906 |
| From the cut to full redundancy, s | 41 | 25 | 20 and 20 |
| CPU of the busiest machine before the cut, and after it | at most 77%, 87% | 80%, 89% | 80%, 89% and 78%, 88% |

These observations were not repeated:

- The cut machine was silent in the second run at 100, and answered with resets in the others.
- At 25, the p99 was 23 to 33 ms from 3 to 15 s after the cut, so mostly before the rebuild began.
- At the peak at 100, a client's tunnel carried about two packets per I/O and used 0.9 of its one core. At
  5,000 IOPS a server's tunnel used 0.5 cores.

## 100 machines: with the depth limit

One run per size at commit 3be3825, each on other machines than before, so differences from the section above
include those of the machines.

| Peak IOPS per server, by depth per thread | 32 | 128 | 512 | 2,048 | 8,192 |
|---|---|---|---|---|---|
| 6 servers | 10,600 | 28,500 | 41,600 | 43,700 | 44,400 |
| 25 servers | 9,400 | 18,900 | 32,700 | 32,400 | 32,200 |
| 100 servers | 7,200 | 11,700 | 19,300 | 25,400 | 25,400 |

A volume now has at most 256 operations in flight, and each counts for at most 20 ms. At 100 servers the peak is
that bound, 2 × 256 / 20 ms. At 25 the curve is flat from depth 512, where it used to rise to 44,600.

The limit's own cost was measured only at 6 servers. Clients without it (1b45363) and with it (df0d651)
alternated on the same servers, for 8 s each at depth 2,048:

| IOPS per server | First | Second | Third |
|---|---|---|---|
| Without the limit | 46,600 | 52,400 | 49,900 |
| With it | 43,000 | 42,000 | 41,500 |

It costs 8 to 20% there. It stays, because it lets a backlog drain on a fast network, and guests rarely queue more than
256 requests on one volume.

The rebuild at 6 servers took 72 s, against 41 s before. A trial at 1139c41, before these changes, took about
54 s and outlasted the 85 s of load, so the load now lasts 115 s. Whether the code or the machines account for the
rest was not isolated.
