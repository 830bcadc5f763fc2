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

## Not built

| Idea | Why not |
|---|---|
| Accept a write of an older epoch if its row is unchanged | It breaks the promise that such a write is refused. |
| Announce the next delta, and tag writes to unchanged rows with both epochs | It keeps the promise, and would remove most refusals. It needs a new wire format and a delay before each activation. |
| The delta inside the refusal | It saves one of two round trips, neither of which waits for a disk. |
| One fetch per gateway | Each thread must still apply the delta to its own map, which is the larger cost. |
