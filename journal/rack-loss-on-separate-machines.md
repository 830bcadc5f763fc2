# A rack's loss on separate machines

## The questions

[The last run](where-the-time-goes.md) left these open. One machine cannot answer them: there a rack's loss
[fills all cores](snapshot-rotation.md), 40% of them with TLS handshakes.

1. What does the loss of a rack, 20 of 400 servers, do to the guests' worst-second p99 and longest I/O, beside the control on the same machines?
2. What caused the I/O of 7 s during a server's kill? If one recurs: were its machines starved or unreachable, or did Kobalt wait?
3. Does a final read of all data return what was acknowledged?

100 machines with four servers each suffice.

## The run

The build had the [throttled wake-ups](polling-and-run-queues.md) and the [balancing of gateway threads](gateway-balance.md), which were undone later.
Two loads, one after the other, on one cluster of c6f7492f with `bench/machines`. Each of 100 virtual machines with 4 cores had four servers with `--threads 1`, a gateway and
63 guests. Five machines formed a rack, and three more were monitors. The cluster had 65,536 partitions, TLS, encrypted disks on tmpfs, a 1 MiB index cache,
a `rebuild_delay` of 5 s and 0.5 GB per server. The load was open loop, 4 KiB, 70% reads, and every read was verified. A fault hit only the servers: their machines' guests continued.
A wrapper, which is not committed, added each guest's longest I/O per second, slow ICMP echoes by peer and TCP's retransmission timeouts.

- **The network is a tunnel** on the machines' own cores, with a round trip of 2 ms when idle. Speeds vary between runs, and processors by up to a factor of two.
- **The hosts withheld much CPU time:** a mean of 0.7 to 1.1 of the 4 cores under load, and more than one core from 26 to 51 machines. We call those *starved*. They change within a minute.
  The *better half* are the machines with the least stolen time in that phase.

## 1. A rack's loss

In milliseconds, from each phase's third second, when the fault happens. In parentheses are the controls before and after, of 25 or 30 s each. Every row is one phase.

| Phase | IOPS | Median | Worst second's p99 | The same for the better half | Longest I/O |
|---|--:|--:|--:|--:|--:|
| No fault | 20,000 | 4.6 | 80 (69, 88) | 33 (45, 56) | 277 (299, 453) |
| A rack is killed | 20,000 | 5.5 | **226** (69, 88) | 50 (45, 56) | 1,063 (299, 453) |
| Another rack is killed | 20,000 | 4.8 | 117 (88, 180) | 39 (56, 80) | 983 (453, 896) |
| No fault | 98,000 | 6.9 | 277 (310, 235) | 66 (180, 143) | 1,706 (1,792, 1,073) |
| A rack is killed | 98,000 | 7.5 | **2,013** (310, 235) | 107 (180, 143) | **6,906** (1,792, 1,073) |
| It rejoins, for 98 s | 98,000 | 6.6 | 369 (235, 688) | 143 (143, 132) | 2,080 (1,073, 3,759) |
| A rack is paused | 98,000 | 8.9 | 436 (235, 688) | 120 (143, 132) | 2,628 (1,073, 3,759) |
| One server is killed while a rack rejoins | 200,000 | 10 | 487 (470) | 103 (327) | 2,338 (1,400) |

**Two of the four losses missed the limit of 1.5 times the control:** their worst seconds were 2.6 to 3.3 and 6.5 to 8.6 times the controls'. The other two lie between their controls.
The better half stayed within 1.1 times in all four. Each worst second fell into the rebuild, not into the 5 s after the fault.

The rebuild's limit is about 6 s: the delay of 5 s, and 100 MB per surviving machine at the fill's 110 MB/s. Times are from the fault, and shares are of a machine's four cores over the whole phase.

| Loss | Last repair traffic: 50%, 90%, last machine | All healthy | Kobalt | Tunnel | Stolen | Idle | The last machine |
|---|--:|--:|--:|--:|--:|--:|---|
| Killed, 20,000 IOPS | 17, 18, 18 s | 17 s | 10% | 6% | 23% | 54% | No tail |
| Killed, 20,000 IOPS | 17, 21, 23 s | 19 s | 10% | 6% | 21% | 56% | Three of the last four were starved |
| Killed, 98,000 IOPS | 20, 23, 35 s | 34 s | 16% | 10% | 25% | 40% | It lost 2.5 cores |
| Paused, 98,000 IOPS | 19, 20, 23 s | 22 s | 15% | 10% | 28% | 38% | It lost 2.0 cores |

The rebuild does not fill the cores here. At 20,000 IOPS it raised a machine's four servers from 0.15 to at most 0.45 cores for about 10 s, and the mean machine kept 1.8 cores idle.
The monitor committed 23 to 28 epochs per loss. We did not measure what the idle machines waited for, or the handshakes' share.

## 2. The long I/O

A single server's kill did not repeat it: the longest I/O took 2.3 s, on a machine that lost 2.2 cores. But **a write took 6.9 s during a rack's rebuild**, from 10 s after the kill.

- Its guest ran on a machine that lost 2 to 3 of its 4 cores throughout. ICMP echoes to that machine, which no Kobalt process handles, took up to 2.8 s, and it was an end of 829 of the 897 sampled
  retransmission timeouts. So it was starved, and still reachable. The monitor called one of its servers down for 1 s.
- **Guests on other machines waited up to 6.3 s for the same machine.** A write needs two of three replicas, so with one of them dead it cannot avoid a slow one.
  The table has the guests of all machines but that one and the second most affected, for the requests due 10 to 16 s after the kill.

| The guest has a chunk with replicas | Guests | Waited 2 s or more |
|---|--:|--:|
| In the dead rack and on the starved machine | 46 | **33**, including all 19 that waited over 4 s |
| On the starved machine, but none of those also in the rack | 343 | 0 |
| In the dead rack, and none on the starved machine | 1,106 | 4 |
| In neither | 4,553 | 0 |

In the three other losses, too, the longest I/O was on a machine that lost 1.9 to 2.6 cores, at the time of its slowest echoes or within seconds of them.
The last run's 7 s may have had the same cause. Its records were not available to check that.

**Kobalt's rebuild probably makes such a machine worse.** Its echoes were slowest during the rebuild, and it opened 9,950 TCP connections in 16 s, against a median of 2,300. The second most affected
opened 6,950. In the paused rack's rebuild, the machine with the longest I/O opened 4,550, against 1,400. Other machines with as much stolen time opened at most 3,900 and 1,700.
So slow connections seem to be opened again, each with a handshake. We did not record which process opened them, or to whom. The candidates are `ConnectionProbe`, whose attempts time out after
400 ms, `RpcChannel`'s closing of a connection that is silent for 1 s, and `PeerPool`'s idle timeout of 5 s.

## 3. The final read

It returned the acknowledged data both times, with a rack still down: 6,174 volumes after the first load, and all 6,300, or 64 GB, after the second. No guest had an error or read wrong data.
The second read took 5, 10 and 18 s for 50%, 90% and the last of the machines.

## What stays open

- Whether a rack's loss stays under 20 ms on dedicated cores. Here the control's worst second was never below 69 ms.
- The connections of a slow machine. One machine can test that: limit one server's CPU time during a rack's rebuild, and count its connections by caller.
- Why a rebuild of 100 MB per machine takes 12 s or more after the delay, while cores are idle.

## What went wrong in the measurement

- The first fill took 118 s on the most starved machine, and the barrier dropped two machines' guests from the first load. Their servers remained. The second load waited longer, and had all 100.
- During that fill, servers were replaced nine times after 5 s of silence, and partitions were still degraded or moving during the first control. The control at 200,000 IOPS ran while the rack was still rejoining.
- Controls differ by up to a factor of three, so a single ratio is weak evidence. Those after a loss share their machines with gateways that probe the dead servers, about 50 connections a second each.
- Four servers share a machine, so a starved machine slows four of them, and has four servers' handshakes.
