# HANG-114: a mass restart on busy cores

## Problem

After a power cut every server compares its copies with each peer: 330,000 TLS handshakes at 1,000 servers. Each server ran 32 at
once. 140 servers on two cores reproduced a collapse: no monitor answered for five minutes, and the leader changed every few seconds.

A count of the opened connections by method, in 30 s of such a run that already had a first pacer:

| Cause | Connections |
|---|---|
| Comparisons | 19,100 |
| Second connections that test a silent one: to monitors, to servers | 8,000; 3,600 |
| Echoes, reports, polls and heartbeats that reconnect to a monitor after one second of silence | 6,900 |

## Changes

| Change | Effect, 140 servers on two cores of a busy machine |
|---|---|
| Interval proportional to the lateness of the server's timers | Still collapsed: 7 leaders in 30 s |
| Its square instead, and no second connection to a monitor | Still collapsed: 8 leaders in 45 s |
| Multiplied by the delay of the heartbeat's reply | All servers up after 12 s, 2 leaders, 170 reconnections to monitors in 60 s |
| Half of that interval (chosen) | Healthy after 117 s, with 2 leaders and no epoch after the registrations |

The second connection to a monitor started after 800 ms, needed 600 ms more, and was closed by the timeout at 1 s. It never replaced one.

In the last run the servers' link probes opened as many connections as the comparisons, because every late server was investigated by
five others. Above 32 suspects one does that, and a server of a large cluster reports every 6 ms per server instead of 2 ms.
A recovering server keeps its connections for 60 s, since most sources are still recovering and are compared again.

A disk was slow after one late operation every five seconds. It now needs 8 s more with evidence than without. None of these runs moved a
partition or named a disk, with or without that change, so only the scenario `keep_occasionally_slow_disk` shows it.

Dead monitors looked like starved ones, so they lengthened the interval 51 times: from 20 ms to 1 s in the pacer's test, with 1,000 servers whose timers are
0.3 ms late. Ignoring a long silence would not do, because the monitors were silent for minutes in the collapse too. A silence of a second or more is now
ignored while a fifth of the server's cores, or six, are idle. The mass restart was not run again with that rule.

## Wrong guesses

- **The lateness of timers measures the depth of the run queue.** By the rate of comparisons it stayed near 1.4 ms on saturated cores. The
  scheduler runs a thread that mostly sleeps soon, and starves the monitors, which need hundreds of times more CPU time.
- Not built: a window of concurrent handshakes. One per server is already 125 per core at 1,000 servers on eight cores, and silent peers would hold it.
- Not built: the duration of a handshake as the signal. A round trip between sites looks the same.

## Results

`bench/scale restart`, 1,000 servers, an idle 32-core machine, one run each.

| Reference lateness | Cores | Until healthy | CPU time | Connections | Moved partitions, slow disks |
|---|---|---|---|---|---|
| 1 ms | 32 | 84 s, at 15 to 21 busy cores | 1,462 s | 364,000 | 0, 0 |
| 1 ms | 8 | Stopped after 140 s, at 6 busy cores; no election after the first 12 s | | | |
| 2 ms (chosen) | 32 | 72 s, which misses the limit of 60 s | 1,402 s | 376,000 | 0, 0 |

Handshakes are about half of the CPU time, in a profile at 400 servers. 1,402 s on 32 cores are 44 s, after 10 s for the
registrations, so a faster pace can hardly meet the limit: it needs fewer or cheaper handshakes.

A profile of a restart of 100 servers has 39% of all CPU time in the threads that run handshakes, and no function outside the kernel above 1%. So no
small change helps. Two servers compare in both directions on two connections; one exchange for both would halve them, and was not tried.
