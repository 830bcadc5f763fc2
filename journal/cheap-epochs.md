# What an epoch costs guests

**Problem.** The worst seconds of a rebuild were those in which its moves begin and commit, and an expansion of 400 servers
stalled guests for four seconds. The causes had been inferred. All profiles below are from `perf record -e cpu-clock` on a busy
machine, so they give CPU times and not latencies.

## Single-replica reads across a move

A client forgot every current replica of a chunk when its row or any member's incarnation changed, because it stored them as
member indexes. It also disqualified a member that had only refused a write for its epoch, although that member gets the write
again. Each chunk then needed quorum reads and new checks, and one data request in three went to the empty new replica.

| Option | Verdict |
|---|---|
| Store server ids with each chunk | Doubles the memory per chunk, and does not show that a server has left and rejoined with an empty copy. |
| Keep each partition's last two rows as index mappings (chosen) | 16 bytes per partition, from the first move on. A chunk that is not touched during three row changes starts over. |
| A flag in the replies of an incomplete replica | Needs a new wire format. The client already sees who joins, and a reply that lacks a block corrects a wrong estimate. |

Each chunk now has its own epoch. Before, the first access to a page after any epoch examined all of its 128 chunks.
A member that stays outdated causes at most 7 checks in 10,000 reads of a chunk instead of 157, and one that is down causes none.

The scenarios for three of the rule's mutations were ineffective or missing. A server counts by itself only once the client has
a reading of its clock from before the last lease renewal, so reads directly after a commit never used the stale replica.

## Installing an epoch

In `6/kill/4k`, an epoch of 4,096 rows held a server's loop for 4 to 13 ms, and a gateway thread for about 0.5 ms.

| Part, on a server with 32,768 partitions | Change |
|---|---|
| The stored rows were encoded as a whole, about 3 ms | Segments with appended batches |
| The partition list was rebuilt, and the disks' loads were counted, about 0.5 ms | Only the changed range, and only if a partition needs a disk |
| Work for each of 2,400 changed rows | At most 1,024 per server and epoch, at the same number of rows per second |

With all three changes, one run of that case had 27 uninterrupted stretches of such work of 5 ms or more, instead of 66. The longest
was still 11.5 ms. The changes were not measured singly, and the effect on guests' latency is not measured.

More epochs cost the leader more: an epoch that commits moves took it 40 to 70 ms, much of that in two scans of all retained
copies. The epochs of a large change now skip them.

The longest I/O of `6/second-failure/4k`, 208 ms, is probably no timer. The second server dies while the last moves still wait for their commit,
and those partitions have no quorum until then; such epochs were 100 ms apart. That is inferred from the timeline, and not traced.

## The expansion of 400 servers

100 servers with 16,384 partitions on eight cores show the same stall. In the three seconds after the moves began, the threads
that run TLS handshakes took up to 4.0 cores, and the gateways' CPU time fell from 0.9 cores to 0.2. The offered load continued, so
its backlog took seconds to drain. Each of a move's four members merged from every replica, which is nine connections between
servers that otherwise never talk. At 400 servers that computes to 27,000 handshakes for the first 3,000 moves.

- **Wrong guess:** the clients' connections to the new servers. They are a few hundred, and no quorum needs them.
- A complete copy that leaves now merges nothing, and a large cluster begins one rebalance per two servers in an epoch. A full
  partition takes minutes to copy, so that limit delays no real expansion.
- The expansion has not been run with these two changes.
- Handshake threads at idle priority were not tried: on a saturated machine they would starve the connections that guests wait for.

## Announcing epochs

Traces on an idle machine with 32 AMD EPYC cores, one run per row, of the main job's guests on six servers. A killed server's rebuild takes 41 to 50 epochs in
1.7 s. Each client logged its refusals, each server its steps, and the guests' latencies were binned by 250 ms. All rows have the cheaper installation below.

| Load | Variant | Refused share of the written bytes | The bins' p99 during the epochs, ms | Worst second, ms |
|---|---|---|---|---|
| Mixed, 42,000 IOPS | A refusal, then a fetch | 8 to 14% | 12 to 32, median 18 | 20 |
| | Announcement (chosen) | 3 to 7% | 11 to 35, median 16 | 21 |
| | Announcement, and three times the rows per epoch | 1 to 4% | 10 to 18, median 13 | 15 |
| 4 KiB, 172,000 IOPS | Announcement | Under 0.5% | 1.9 to 3.8 | 3 |
| 4 KiB, 343,000 IOPS (80% of the peak) | Announcement | Up to 1% | 4.7 to 12 | 30, during the copying; quiet guests 3 |
| | Three times the rows | Under 0.5% | 9 to 48 | 145, during the copying; quiet guests 4 |

At mixed sizes the p99 is 7 to 10 ms without a fault, and 11 to 15 during the copying. The last row was already slow before its kill, so it says little.

A write is refused from the time a server installs an epoch until the client has the map: two round trips behind large payloads, and the installation.
Now a client that a server has given an epoch waits there for the next. The server announces it on activation, and installs it 2 ms later or on the first request
that carries it. What remains refused is in flight from the other clients at that time. Writes that wait for a server's window are no longer sent with
an ended epoch; the rows above include that.

**The announcement halves the repeated bytes, but one run each shows no gain in the worst second.** Larger epochs did gain at mixed sizes. They hold a loop for up to
4 ms, which is too near the goal of 5 ms at 4 KiB, so the size is unchanged.

## A cheaper installation

| Cost in a profile of an epoch with 1,024 own rows | Change |
|---|---|
| B-trees of the stored rows, and a hash table of the moving rows, which also paused to grow | `PartitionMap`: pages of 64 ids |
| Mispredicted branches in `get_members` | No branches |
| Placing a partition read each disk's usage, which suspends the disk's loop and runs its queue | The usage of the last heartbeat |
| Each record's buffer was zeroed before it was filled | Only its end |

Together, on a busy Intel Xeon under load, the mean fell from 2.5 to 1.5 ms of CPU time and the maximum from 5.4 to 2.1, in one run each at different loads. On the idle
machine they are 1.1 and 1.9 ms. **The goal of 0.5 ms is missed.** What remains, in ms:

| Step | Cost |
|---|---|
| Applying the delta | 0.2 |
| Stored rows | 0.4 |
| Placement, progress and repair requests | 0.5 |
| Five saves of a disk's record per epoch, for the rows and for votes, each of the whole record | 0.1 each on the main loop, and 0.1 to 0.2 on the disk's |
| A heartbeat with a report of 32,768 partitions | Up to 1.5 |
| A compaction of the view journal, which encodes the whole map. It ran on all servers in the same epoch, and now follows 5 to 10 s later, at a different time on each. That gain is not measured. | 3.5 |
| A client thread that was idle through many epochs gets the whole map | 12 |

Spreading the first three over several turns needs a state in which the map is ahead of the copies' progress. The saves need another record format.

## Not built

| Idea | Why not |
|---|---|
| Accept a write of an older epoch if its row is unchanged | It breaks the promise that such a write is refused. |
| Announce the next delta, and tag writes to unchanged rows with both epochs | It keeps the promise, and would remove most refusals. It needs a new wire format and a delay before each activation. |
| The delta inside the refusal | It saves one of two round trips, neither of which waits for a disk. |
| One fetch per gateway | Each thread must still apply the delta to its own map, which is the larger cost. |
| Begin more than one rebalance per two servers when moves end quickly | On 400 separate machines, 9,300 moves of 4 MB each took 90 s, at 210 per epoch. A full partition takes minutes, so only nearly empty clusters would gain. |
