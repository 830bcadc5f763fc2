# The fault harness

## Problem

The simulator and the cluster tests were written together with the code, and share its assumptions. The
simulator also omits the kernel, etcd, the gateway and the command line. The harness was therefore
written from the requirements, the manual and `--help` alone, without reading the source or the existing
checkers.

## Method

| Question | Choice | Reason |
|---|---|---|
| How to judge a history | An exact search for a linearization of each block, as a register of eight sectors | Rules such as "a read returns the last write" need unique values. Discards all write zeros, and sub-block writes mix several writes in one block. |
| How to keep the search small | Order a request only when a reply forces it; order matching reads at once; drop writes that nobody read | 830,000 requests are checked in 45 CPU seconds. |
| Writes without a reply | Optional, but never after a request of a later session | A deadline in time would accept the very defect to find: a write that appears just after a read has missed it. |
| Snapshots | One read of the whole volume, which starts with the last write that the snapshot holds | Crash consistency then needs no second checker. |
| Availability | A probe on its own volume must finish while the fault lasts | It needs no latency limit, so a loaded machine does not fail it. |

The checker is checked in three ways: 26 invalid histories written for the purpose, agreement with an
enumeration of all orders on 2,000 random histories, and one real loss. For that, a stopped cluster's
whole directory was replaced by an older copy between two recordings: 303 blocks were reported.

### A wrong guess

The first load kept 24 requests in flight, as a guest does. Once one partition stalled, its requests
filled the queue, and an isolated gateway got no requests for the partitions that it could still reach.
Those are the requests that can fork a volume. Stalled requests now do not count, and the load avoids
their chunks. The first load found nothing in 38 minutes; the second found the following in 12.

## Findings

**A forced attach did not fence as documented.** The manual said that the old holder "can neither read
nor write again". With a gateway and two replicas cut off, `attach --force` returned, and the old gateway
then still completed writes and reads on those chunks. A directed run showed it first, and then a random
one (109 requests). The histories were linearizable: the new holder waits for such a chunk and then sees
the writes.

The attach could wait until a majority of every row knows the generation. Then one partition without a
quorum would block every failover, although the other partitions are promised to keep serving. So the
protocol stayed, and the manual now states the real promise: the old holder is fenced in a chunk before
the new one is served there. The check became that rule for attaches during which links were cut, and
remains absolute otherwise.

**Not a defect: a forced attach that returned in 0.3 s,** less than a lease period after the old holder
had attached. In nine directed trials, the attach took 4 s in the seven in which the old holder could
read from a single replica, and about 1 s in the two in which it could not, having no lease yet.

**A short window after etcd is erased.** One command was answered with "volume does not exist" instead
of the monitors' refusal, which starts only when a server has reported to them.

No run lost an acknowledged write, tore a block or returned stale data.

## The check before the first release

The promises were listed again from the requirements, the README and the manual. The harness lacked
migrations, limits, exports and imports, block status, I/O in the space that a resize adds, the catalog
and its refusals, key rotation, and the freeing of deleted data. The recorder for other clusters had no
volume operations at all. This time the source was read too, to find causes and to fix them.

| Finding | How | Outcome |
|---|---|---|
| A write that a migration repeats could revert a later, acknowledged one. | The journal on migration admitted it, against promise 2. A directed cluster test reproduced it at the first attempt. | [Fixed](migration.md#a-holder-that-stops-answering). |
| The command line printed a log line before its URI when it reloaded a credential. | A key rotation during a forced attach, in the second run with rotations. The load could not connect. | Fixed: its log goes to standard error. |
| Erasing etcd during a migration fenced both gateways. | 800 unexpected `EIO` in a run of 15 minutes. The empty catalog had answered their watches with "deleted". | Fixed: a watch of an unknown generation is retried, and a leader with an empty map holds catalog requests for 1.5 s. |
| A forced attach took effect a second time, 29 s later, and fenced the next holder. | Partitions between separate machines. The gateway had repeated the request on a new connection, and the timing fits a retransmission on the closed one. A cluster test reproduces such a late delivery. | Fixed: callers close with a reset, and the monitors refuse [late requests](late-requests.md). |
| A handover lifts the limits for the waiting requests, and each turn has a new burst. | Reading the source. | Documented. A guest cannot cause a handover, and a migration has about three. |
| A delta file from a grown volume is refused until the restored volume is resized. | The first run with restores. | Documented; the error names the command. |
| `export --since` is refused for a base that a rollback has cut out of the ancestry. | A run that retried it for five minutes. | Documented. The refusal is right, so the harness now tracks the ancestry. |

**The strict fencing check was wrong for pauses.** It required every request after a forced attach to fail
unless links had been cut. In 24 directed trials with paused replicas the old holder was always refused:
the generation waited in the servers' socket buffers, or the gateway heard from the monitors first. With
the gateway and all three replicas paused for 9 s, or across a restart of the monitors, and the monitors
paused just after the attach, a write of the old holder succeeded in two of four trials. That is the known
boundary, since a pause is a delay of messages. The per-chunk rule now also applies if two servers were
paused during the attach. In exchange, a gateway that has refused one request must refuse all later ones,
also during cuts. Any two paused servers or any cut select that rule, which is wider than the boundary
but is still exactly promise 6. A wrong guess: a cut that ends just before the attach was expected to have the same
effect, but in 10 trials the old holder was refused, so that case remains strict.

**Sessions of a migration have no total order.** An interrupted write may follow a request to the other
gateway of the same migration. The search now drops an optional write when it orders an access that
supersedes it. It still agrees with the enumeration of all orders.

**The search exploded** once overlapping writes of a shared volume ran in order: they filled the queue, 20
accesses of one block were concurrent, and a record of 160,000 requests was not checked in 50 CPU seconds.
The load now keeps at most four writes of a block pending.

**Two defects of the harness.** An exception in a load's thread looked like a finished load, and two loads
shared one generator, which is not thread-safe. One run was void because the shell that had started it
exited while etcd was paused, for which the kernel sends `SIGHUP`.

### Runs

All with TLS.

| Commit | Run | Requests | Result |
|---|---|---|---|
| 94f5205 | One machine, 900 s, seed 12 | 1,896,027 | The fenced migration |
| 0d15c6a | One machine, 1,800 s, seed 1 | 3,863,344 | Passed |
| 0d15c6a | Power loss of all five machines, 20 times, and 10 crashes of all gateways | 525,425 | Passed; longest request 7.9 s |
| 0d15c6a | Power loss of one, 20 times | 519,262 | Passed; longest request 0.13 s, 0.86 s around a limit, and 4.1 s during a migration, whose handovers need a monitor |
| 0d15c6a | Eight partitions | 344,228 | The late forced attach. No data check failed. |
| 0d15c6a | A machine destroyed, rebuilt from its peers and replaced | 413,245 | Passed; longest request 0.91 s |
| 4709ab3 | The same eight partitions, with another seed for the load | 323,257 | Passed; longest request 46.5 s, during a cut of 45 s |
| 4709ab3 | Power loss of all, 20 times, and of one, 21 times; a machine destroyed and replaced | 915,026 | Passed; longest request 12.1 s |
| 4709ab3 | One machine, 600 s, seed 12 | 1,224,711 | Passed |

4709ab3 differs from 0d15c6a by the reset of connections and by one line of the
[registrar](bugs-simulator.md). The run of 1,800 s was not repeated on it.

## The repeated check, at commit 3be3825

The promises were listed from the requirements, the README and the manual once more, before reading
[guarantees.md](../docs/reference/guarantees.md). That page lacked seven of them, now 25 to 31, although each had some test.
The harness had three gaps:

| Gap | Change |
|---|---|
| A snapshot was deleted only after its readers had stopped. | It is deleted during a scan. Reads may fail with `EIO` from then on, and must otherwise return the same content. |
| A fenced gateway's load ended before the next volume operation. | 40% of the forced attaches are followed by a snapshot or a rollback while it still gets requests. A write of the fenced gateway in the snapshot does not imply the new holder's earlier ones, as the manual says. |
| No packet was ever delayed, although the fault model allows any delay. | Delays of up to 10 s between separate machines. The harness still has none, because the kernel used here lacks netem. |

**One defect, which no check reported.** A run passed with a longest request of 58 s, and the notes showed that
the request had begun after the last fault had ended. The cause was [duplicated merges](repair.md#repeated-merges-for-one-seal).
That fix is the only product code written as part of this check, and it was reviewed separately. `convergence`
allows five minutes, so read the longest request of every run against its faults.

**Not explained.** After that fix, one write of seed 105 still completed 19 s after the faults had ended. Four of six
servers had restarted, one with outdated disks, during a migration. The longest request of seed 104 ended 13 s after
its faults. In the three final runs on one machine, the longest request ended within about 2 s of the faults.

### Evidence

The counts are the sums of the five runs at 3be3825. No check had a violation.

| Promises | Check | Evidence |
|---|---|---|
| 1, 2, 4, 7 | `linearizability` | 19,704,047 block accesses, across 29 total and 12 single power losses, 7 destroyed servers, and 16 erased or outdated disks |
| 5 | The same | Five partitions of 35 s that left the gateways with two servers and no monitor, with a rebuild delay of 10 s. A history shows the absence of a fork, not the refusal itself. |
| 3 | `integrity` | 2,262,421 reads, with 6 rounds of bit flips. No block lost every copy. |
| 6, 26, 32 | `fencing`, `no_errors`, `catalog` | 238,496 requests to fenced gateways after 357 forced attaches. Whether a delayed request reached a monitor late was not recorded. |
| 8, 17, 25 | `snapshots`, `linearizability` | 1,052,021 checks of 269 snapshots, 150 deletions under a reader, 97 rollbacks, 29 clones, 20 flattenings and 38 restored backups. No write was sent to a snapshot. |
| 9, 10, 11, 16 | `availability` | 27 probes, on one machine only |
| 12, 15 | `no_errors`, `linearizability` | 4,712,421 requests and 244 migrations |
| 13, 21, 29 | `convergence`, `no_crashes` | 68 and 710 checks, with a clean final scrub in every run. No daemon on the separate machines exited by itself. |
| 18, 19 | `catalog` | 5,632 checks, with 6 runs of `cluster recover` |
| 20 | `limits` | 113 checks, of the upper bound only |
| 22 | `no_errors` | 3 key rotations. Racks restart in turn only in a cluster test. |
| 14, 23, 24, 27, 28, 30, 31 | None | Only the tests that guarantees.md names. This check confirmed that those names exist, and did not run them. |

The requirement of a p99 under 20 ms during a rebuild is a matter for the benchmarks, and was
[missed](../docs/reference/scaling.md#on-separate-machines) on 6 and on 100 separate servers.

### All runs of this check

All used TLS and passed. The separate machines had the same two fault schedules at the last two commits, and
another seed for the load.

| Commit | Run | Requests | Longest request, s |
|---|---|---|---|
| 1139c41 | One machine, 480 s, seed 101 | 1,115,517 | 22.9 |
| 1139c41 | Separate machines, every kind of fault | 923,748 | 20.9 |
| 1b45363 | One machine, 720 s, seeds 102 and 103 | 1,571,708 and 1,428,196 | 58.6 and 23.3 |
| 1b45363 | Separate machines, delays and pauses, eight volumes | 1,064,543 | 30.0 |
| df0d651 | One machine, 900 s, seeds 104 and 105 | 2,038,255 and 1,865,816 | 17.2 and 28.9 |
| df0d651 | Separate machines: power losses; partitions | 993,212 and 773,535 | 8.4 and 39.3 |
| 3be3825 | One machine, 420 s, seeds 106 to 108 | 1,008,397, 906,317 and 900,654 | 14.7, 14.1 and 14.7 |
| 3be3825 | Separate machines: power losses; partitions | 1,023,371 and 873,682 | 10.3 and 36.4 |

## The check before release 0.3.0, at commit aa73d408

The runs used tmpfs and 16 cores of one machine, with CPU priority over other work. Three used the harness. Three used a second recorder,
which is not in this repository. It adds power loss on FUSE disks, full clusters, libkobalt and requests of up to 5.5 MiB.
No run returned wrong data or an unexpected error, and no daemon exited by itself. Later commits have no run here.

| Recorder | Run | Seed | Requests | Faults | Longest request | Result |
|---|---|---|---|---|---|---|
| Harness | Without TLS | 7304 | 264,516 | 23 | 16.2 s, while four servers and a gateway stopped in turn and restarted without monitors | Passed |
| Harness | `--tls --encrypt` | 7302 | 405,382 | 43 | 9.5 s, with one server outdated and one paused | Passed |
| Harness | `--tls`, from an upgrade of 0.2.0 | 7301 | 317,565 | 73 | 23.9 s, in a queue of 256 KiB reads behind a limit of 2.3 MiB/s | Passed |
| Second | Large requests, 11 clones and 10 flattenings | 7303 | 93,961 | 33 | 10.5 s, while its gateway was paused | Passed |
| Second | TLS, 8 partitions, large requests | 4 | 85,364 | 22 | 71.0 s, until an operator's command | 436 stalls, and 65 samples of `unavailable` |
| Second | The same, with that command automated | 4 | 108,106 | 27 | 16.4 s, until that command | Passed |

The second recorder's search skipped 5,165 of 6,517,158 block accesses, where too many writes overlapped.

**The stalls of seed 4 are not caused by load,** as an earlier run on an overloaded machine had suggested. Three servers lose power while a fourth
gets an old copy of its disk. Four of the eight partitions then [wait for that disk](../docs/reference/guarantees.md#waiting-for-a-dead-server),
which 0.2.0 did not do and the recorder did not expect. Status named the disk and printed `disk remove --confirm-data-loss`. All stalled requests completed
within a second of that command, and no acknowledged write was lost. In the repetition the recorder ran the printed command itself, and
excused the stalls until then. It found no other stall of 5 s without a fault of the gateway or of two members.

| Promises of [guarantees.md](../docs/reference/guarantees.md) | Coverage by these records |
|---|---|
| 1 to 4, 6 to 8, 12, 13, 15, 17 to 21, 25, 26, 29, 39 | Checked. For 20, only the upper bound; for 25, only reads. |
| 5, 9 to 11, 16, 22, 30, 32 to 36, 38, 40 | Only by their effect on the histories, as far as runs of a few minutes drew their faults. There were 14 availability probes. |
| 14, 23, 24, 27, 28, 31, 37, 41 to 43, and the bound of 100 ms | Not checked |

## Earlier runs on one machine

32 shared cores, with a load average of 20 to 160 from other work.

| Faults for | Seed | Requests | Result |
|---|---|---|---|
| 7 min | 2 | 657,289 | Passed |
| 16 of 30 min | 1 | 2,135,692 | Void: another job exhausted the machine's memory and the kernel killed two gateways, which `no_crashes` reported. No data check failed. |
| 15 min | 3 | 1,708,841 | Passed |
| 5 min, second load | 4 | 577,769 | Passed |
| 7 min, with etcd erased and restored | 5 | 827,381 | The fencing finding. The record passes the per-chunk check. |
| 30 min | 1 | 3,266,790 | It started before the finding was settled, and 1,276 requests failed the absolute fencing check. The record passes the per-chunk check, with the link cuts taken from its notes, and every other check. |
| 200 s, with authentication | 6 | 455,745 | Passed |
| 4 min, with TLS | 7 | 513,426 | Passed |
| 90 s with ASan and UBSan, without and with TLS | 1 | 38,216 and 49,284 | Passed |

The 30-minute run used the programs of commit 3852d04. It had 120 kills, 72 pauses, 85 link cuts, 9 erased
and 7 outdated disks, 7 rounds of bit flips, 7 destroyed servers, 13 losses of etcd data, 399 forced
attaches, 252 snapshots and 80 clones or rollbacks.

## Earlier runs on separate machines

Five two-core virtual machines each ran a server on two sparse files, and three of them also a monitor and
an etcd member. A sixth ran the gateway and three recorders. A power loss killed a machine's processes and
dropped its unsynced writes. Every run ended with a clean scrub. The programs were those of commit c3ac525.

| Faults | Requests | Violations | Longest request |
|---|---|---|---|
| Power loss of all five at once, 21 times; the gateway was also killed in 11 of them | 614,191 | 0 | 6.2 s |
| Power loss of one, 20 times | 1,026,507 | 0 | 0.17 s |
| Six partitions of 8 to 28 s, two of them one-way; then a machine destroyed, rebuilt from its peers, and replaced by an empty one | 962,485 | 0 | 28.8 s, while the gateway was cut off from a quorum for 28 s |

After a total power loss, writes resumed in 5.5 to 7.8 s, including 1.5 s without power.

These virtual disks keep a direct write even if it was not flushed, and never tear a 4 KiB block. The runs
therefore test etcd, file allocation and recovery from a real stop, but hardly the engine's flushes. The
simulator's disks drop, tear and reorder those.
