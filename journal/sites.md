# Sites, and the map's format with pools

## Problem

Placement knew hosts and racks only. With a third of the servers down, as with one room, about 30% of the partitions
stalled. With two racks it ignored the racks, so 15% of the partitions had all copies in one of them (STATUS-41).

## The planner

The planner had one failure domain per server, in which a row had at most one replica. Two sites need a second kind of rule, "at most two", and
two sites of several racks need both at once. So a *separation* is now a pair: the most replicas per site and per rack, each 1, 2 or 3 by the number
of domains with weight. Repair tries the strictest pair and then up to three weaker ones. Each implies the next, so a replacement never breaks a
weaker rule, and the repair ends. The balancer is unchanged.

With three sites, two thirds of the servers are ineligible for the last slot of a row, and the largest site's servers are always the least loaded.
Repair therefore has one queue of receivers per site. CPU time in milliseconds for 1,000 servers and 65,536 partitions, g++ -O2, the best of five
calls, in two alternating runs on a busy machine:

| Layout | New map | No change | 20 added | One lost | Labelling (moved) |
|---|---|---|---|---|---|
| 48 racks, before | 70, 70 | 15, 15 | 18, 18 | 16, 14 | |
| 48 racks, after | 70, 70 | 14, 14 | 17, 17 | 14, 14 | |
| Three equal sites | 71, 76 | 14, 14 | 21, 21 | 15, 15 | 47, 58 (28.7%) |
| Two sites | 73, 85 | 15, 23 | 18, 28 | 14, 23 | 24, 38 (7.8%) |
| Sites of 1:1:2 | 81, 89 | 22, 26 | 35, 42 | 23, 24 | 79, 78 (31.4%) |

Labelling moves one replica for each site that a row lacks. I expected that to be the whole minimum, and the test failed for two sites with 740 moves for 714:
the two sites do not give up equally many replicas, and the difference must move too if the servers are to stay balanced. The test now demands that exact sum.

## Half-labelled clusters

Servers get their labels in a rolling restart. If "no site" were a site, the first labelled rack would be a second site and receive a replica of every
partition, which would move again later. So labels have no effect until every server has one. The price is that one new server without a label would turn
them off again, and its registration is refused. A dead server without a label delays the effect until it is removed, and `missing_site` names it.

## The commit quorum

A quorum is a majority of the servers, so sites of 4, 2 and 2 servers lose it with the first.

| Option | Verdict |
|---|---|
| A majority of sites, each with a majority of its servers | With 2, 2 and 2 servers, one dead server in each of two sites ends it. Rejected. |
| Fewer voters in the large site | A recovery waits for the voters and exchanges their ids. Data holders outside that set would be a new case. Rejected. |
| Voters that a majority does not count (chosen) | Only the counting changes. The list is part of the commit sets, so it changes by the same rule as they do, and any two majorities of one set still intersect. |

That is the existing protocol on a smaller set, which `spec/commit_sets.pml` checks. The mutation `sites_count_every_voter` shows that the simulator needs it.
Two sites get no such rule: whichever is favoured, the other's loss stalls partitions anyway.

## Rebuilds

The storm guard let any two hosts, or any one rack, be rebuilt. A small site is both. Its rebuild would put two copies into one site, and move them back at its
return, so a site that is wholly down now waits for an operator, unless it is small and three others remain.

## Reads

Clients already measured distance, but ignore round trips under 1 ms as noise, and rooms are closer than that. A label adds 1 ms to the estimate of other
sites. It is no filter, so hedges and deep queues still reach them.

## The map's format

The format changes once in 0.3.0: tagged sections may follow the rows, and a reader refuses one that it does not know. That suits what an old reader must not
ignore. I first planned a section for sites too, but gateways and libraries of 0.2.0 may stay after the finalization, and would then stop at the first label. No client needs a
site to find a block, so it travels in the rack's string, after a zero byte, which no command line can contain. It adds 7 KiB at 1,000 servers.

Pools need no further change of the format, only two sections that exist once a second pool or class does. Nothing of this is implemented.

- **A pool is a range of partition ids on one class of disks.** The first keeps the range from 0, so an upgraded cluster moves nothing and writes no section.
- **Section 2, pools:** for each its id, class, first partition and partition count. A delta carries the whole list when it changes, and the rows grow to the end of the
  last range. Ranges are never resized. A deleted pool's rows are emptied, one byte each, and its range is reused only when no server retains a copy.
- **Section 3, weights:** for each server of the map or delta, its weight in each class after the first. The entry's own weight stays that of the first class.
- **Lookup:** `first + hash(volume id, chunk) mod count`. The pool's id is in the volume's record and in its generation entry, which servers have before they serve the volume.
  A clone's origin has its own. Partition ids stay unique, so rows, repair, disks' records and the wire protocol do not change. A server puts a partition on a disk of its pool's class.
- **Planning** is one call of `plan_assignment` per pool, with that class's weights and that range. So growth in one pool moves nothing in another, and `Topology` counts only
  the sites and racks that have the class.
- **Clients of 0.2.0** would hash over all rows. They refuse the section, so creating a second pool must wait until none is connected.

Sizes from `map simulate --servers 1000 --racks 48 --sites 3 --add 21 --partitions N`, which ends with 1,021 servers:

| Partitions | Map |
|---|---|
| 65,536 | 363 KiB |
| 65,536 + 2 × 32,768 | 675 KiB |
| 3 × 65,536 | 987 KiB |

Two more weights per server add about 8 KiB, so three full pools just fit in 1 MiB. A row takes 5 bytes up to server id 2,047, and then 6.
Further pools should therefore default to 32,768 partitions, which still gives each of 1,000 servers 98 replicas.

## Not done

`6/kill-site/4k` ran once, with an unoptimized build on a machine whose load rose from 86 to 244. It had no I/O error, no partition moved, and a new volume was
attached 3.3 s after the loss. Its latencies say nothing: the longest I/O took 9.0 s, and the p99 of the control, which stores nothing, was 1.5 s.

Monitors have no site, so no finding says that one site has most of the etcd members.

## Independent test

- **Intersection.** Every majority is counted by `has_voter_majority` on stored sets, so `uncounted_ids` changes like any other part of them. The one other count,
  in the migration, precedes any label. With uncounted voters the counted ones are odd in number, so the rule for exactly half never applies.
  `spec/commit_sets.pml` lets each change alter the counted voters beside a stale term or a recovery. `recover_without_largest_site` checks that the large site alone
  neither commits nor proves an archive, and `random_sites` combines unequal sites and relabelling with the other random faults. None found a defect.
- **The price of the rule.** With sites of 10, 1 and 1 servers, three voters count, so two simultaneous failures can end the quorum. They must be in two sites.
- **A site of one server.** In two sites of four servers, 42% full, I restarted one with a misspelt label. It went from 96 to 209 of 256 partitions and to 85%. After
  160 MiB more, written at full speed, 12 of its partitions were incomplete while it shed others. With the right label the cluster stayed healthy. The guest saw no error.
  `critical_domain` named a large site, so only the fill points to that server. This is the planner's rule, and it is unchanged.
  Such a server is also a whole site when it dies, so only `server remove` rebuilds it. The simulated operator now runs that command.
- **Labels.** The gateway accepted any `--site`. It now refuses what a server's registration refuses.
- **The leader's fan-out** was only read, and run under `random_sites`. A heartbeat's reply can repeat a growing range of deleted ids, for which the server then starts the same
  deletion several times. That is harmless but for the work.
