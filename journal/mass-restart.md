# A restart of 1,000 servers: where the time goes

`bench/scale restart` took 68 s on a 32-core AMD EPYC, against a limit of 60 s. [HANG-114](bug-hang-114-mass-restart.md) has the pacer's history.
The runs below are from a 32-core Intel Xeon virtual machine with one 300 MiB cache, whose other cores ran compilers. **No change to the restart was kept.**

## The table

1,000 servers on 24 cores, one run: healthy after 47.7 s, with 744 CPU-seconds and 352,000 connections.

| Phase | Ends after | Busy cores | Waits for |
|---|---|---|---|
| etcd and the monitors start, and the old leader's lease expires | 2 s | 2 to 4 | Timers |
| `kobalt dev start` asks the new leader for the servers' incarnations before it starts any server | 5 s | 2 | The leader's first answer |
| The servers start and register, in three epochs | 10.4 s | 15 to 17 | CPU time, the epoch interval, and one change of leader |
| Each server compares with its 324 peers | 45 s | 17 to 21 | CPU time, as paced |
| The last reports arrive, and the benchmark polls | 47.7 s | 3 | Heartbeats |

A connection with its comparisons costs 2.1 ms. At 380 servers on 12 cores it is 2.0 ms, which a profile divides thus:

| Share of the busy time | |
|---|---|
| OpenSSL's handshake, on the worker threads | 45% |
| The kernel, for the event loops: TCP and wake-ups | 19% |
| Kobalt's own code, with no function above 1% except the allocator | 18% |
| Libraries on the loops, the monitors and etcd | 18% |

**The limit of this design.** Rule R10 needs 324,000 directed comparisons, each on its own connection. A handshake in a loop with warm caches takes 0.44 ms for both
ends, of which X25519 is 35%. With an estimated 0.3 ms for TCP and the requests that is 240 CPU-seconds: 10 s on 24 cores, after 8 s for the start. The run took 2.6 times that.
The EPYC needed 3.7 ms per connection, which is why it missed the limit. We did not have that machine, so the cause of the difference is not known.

## Options

| Option | Result |
|---|---|
| No cipher list for TLS 1.2, and one signature algorithm | 437 to 419 µs per handshake, which is 2% of the restart. Not kept. |
| Keeping OpenSSL's buffers between steps | 425 µs. Not kept. |
| No key log, whose `sprintf` per byte is 9% | 392 µs, but it is OpenSSL 3.0's only interface to the traffic secrets. |
| A pre-shared key without X25519, or a handshake of our own | Not built. One loses forward secrecy, and the other replaces a reviewed library. |
| [Bursts of 16 comparisons](../experiments/comparison_bursts/comparison_bursts.patch) | See below. Not kept. |

The guess behind the bursts was that a handshake costs twice its warm time because a thousand processes evict each other from the caches. A burst warms only the
caller's, and the runs do not separate its gain from the machine's noise:

| CPU-seconds; seconds until healthy | Single comparisons | Bursts |
|---|---|---|
| 1,000 servers, 24 cores | 744; 47.7 | 659; 43.6, of which 2.7 s were gained before the comparisons |
| 380 servers, 12 cores | 268; 32.6 | 289; 34.4 |
| 160 servers, 8 shared cores, alternating | 72, 58, 77 | 90, 69, 46 |

It is worth trying where each core has a small share of the cache.

## What stands in the way

Half of the connections could go if one exchange served both directions. A source that is still recovering must be compared again, so the reverse direction needs a
lasting path over the other server's connection, not only digests in the request. That is a new method or a changed rule, with its model. It helps only
servers that share a machine: one that has its own spends 0.7 CPU-seconds on all its comparisons.
