# What guests and the leader pay for a snapshot rotation

## Problem

In the rotation of `bench/scale combined`, the guests' p99 was 654 ms, the longest command took 954 ms, and the leader's thread was 77% busy.
The [earlier profiles](combined-scale-run.md) had 10,000 volumes, were averages over the rotation, and were flat.

This trace has 150,000 volumes, 400 servers on 12 cores, and samples of all cores in intervals of 250 ms. The cluster used 5 to 9 cores, and
then all 12 for 3.5 s, twice in 40 s. Half of those samples were in `GenerationTable::encode_entry` and its lookups, first under
`DeletionLog::write_next_page`. The guests' p99 was 3 s there.

**The guests waited for the rewrites of the whole table.** Each server replaces a segment of its deletion log, and compacts its view journal, when
the file has grown by some factor. All servers apply the same changes, so all reached the same size within one heartbeat, and then encoded 150,000
entries without a useful pause: 0.1 s each, and 40 CPU seconds together. On separate machines that is a series of stalls of 3 ms, on every member of
every quorum at once. The long commands were the leader's and the witnesses' wait for a core.

## Can servers times snapshots go?

Not for volumes with data. A volume of 20 GiB has 15,000 copies of chunks, so each of 400 servers must learn of the deletion and fold about 40 of them.
The alternative is that a server asks only for the volumes that it stores. That saves nothing there, and makes the first request to each server
wait for the leader, which fencing would have to cover. It would only help the benchmark's empty volumes. So the product stays, with a small factor,
and only as bytes to send on the leader.

## Changes

| Change | What the profile showed |
|---|---|
| A disk's limit for a segment is 1 to 2 times the former growth, by its random id. A page has 1,024 deletions, and the index by revision says which entries have one. | The bursts above. In a first rotation the rewrite read 150,000 entries to find about 12,000. |
| The journal's compaction writes 256 entries per 20 ms, and twice as many as were appended meanwhile. | 14% of a server's samples with 30,000 volumes, in pages of 4,096 |
| One record per volume instead of three hash tables and a tree; a page's lookups run in a loop of their own, so that their cache misses overlap. The journal serializes an update without copying it. | Lookups and allocations led the rest. The table of layer maps would also have grown on all servers at once. |
| The leader waits up to 8 ms after a batch of three or more operations. | It committed as fast as etcd replied, mostly for one or two commands. |
| A bit per voter says that it has the commit. | Each witness's poll looked up every voter: 4% of the thread with 120 servers. |
| Pushes and rounds take their bytes from `GenerationLog`, which now holds 16 pages. From 100 servers on, only the first ready snapshot of a series is pushed. | Heartbeats give each server another revision, so a push was encoded for each. With 200 servers, it also occupied 8 of 12 cores for 20 ms, every 400 ms. |
| A witness's new copy pauses while the catalog changes, and advances about four times as fast. | All five copied the catalog at once and at full speed. Paced, 100 MB add about 7 points to the thread for 18 s. |
| Servers that start share the serialized pages of the table. | 31% of the thread while 20 servers joined, and 8% more to free the messages |
| A lease renewal looks at each volume's record in one pass instead of three. | 15% of the thread for 62,500 attachments |
| The snapshots of a restricted gateway are pushed a fifth as often, and its renewal omits a layer that is not pushed yet. | 10,000 pushes a second, at any rate above 50 snapshots a second. The benchmark has no restricted gateways, but a deployment has. |

The [validation of commands](command-validation.md) reads only the records that a command has edited, five witnesses' disks and four totals. It does not
grow with the catalog, and is not among the first 100 functions of the leader's profile.

## Figures

All are from a shared 32-core machine whose other cores were busy, with the load of `bench/scale combined`: 150,000 volumes, 62,500 attachments,
2,500 gateways, and 500 rotated volumes a second, all of them attached. The changes were not timed one by one.

With 200 servers, two snapshots per volume and 5,000 IOPS on 12 cores, for 35 s, in alternating runs:

| | Before | After |
|---|---|---|
| Worst second's p99, ms | 1,074, 1,409, 973 | 7.1, **122**, 9.2 |
| Longest command, ms | 1,111, 1,818, 1,515 | 73, **499**, 91 |
| Servers' cores, of which about 2 without a rotation | 3.6, 4.7, 4.2 | 2.5, 3.3, 2.3 |
| The leader's thread, mean | 32, 34, 35% | 33, 37, 31% |
| The same without a rotation; etcd's cores then | 14, 20, 17%; 0.3, 0.2, 0.3 | 19, 23, 22%; 0.6, 0.6, 0.7 |
| A server's memory, with an eighth of the volumes rotated | 31 MiB | 36 MiB |

The second run's delays were in its first 12 s, began before the rotation, and were not traced. The leader's mean has not fallen at this size, and
it is higher without a rotation. Perhaps the earlier build's stalls had bunched the renewals into fewer commits. An interval of 1 ms per operation did not lower it.

One run with 400 servers, 14 snapshots per volume and 20,000 IOPS on 24 cores, with at most 5 ms between batches, and without two small later savings:

| | Worst second's p99 | Longest command | The leader's thread, mean |
|---|---|---|---|
| No change | 2.8 ms | 16 ms | 25% |
| Rotation, 70 s | 4.6 ms | 64 ms | 46%, and **51%** during the witnesses' copies |
| A rack is lost | **51 ms** | 103 ms | 28% |
| 20 servers join, the first 9 s | 13 ms | 70 ms | 38% |

The rack's loss occupied all cores for 4 s, about 40% of that in the threads for TLS handshakes.

With restricted gateways, 200 servers and 100 rotated volumes a second, the rarer pushes lowered what the rotation adds from 15 to 11 points of the leader's
thread, and from 2.5 to 1.0 cores of the servers, in one run each.

The benchmark's disks now have 2 GiB. With 1 GiB the leader refused the set-up's snapshots: it requires four times the size of the state to be free on
the witnesses, in addition to what their archives already use.

## Wrong guesses

- **That the mean cost per snapshot was the problem.** It was 7.6 µs per volume and server, or 1.5 cores for 400 servers.
- **`flat_hash_map::prefetch`.** With Debian's Abseil and GCC it compiles to one instruction, which loads neither the control bytes nor the slot.
- **One record alone made an idle cluster slower.** `list_recent_deletions` had looked 4,096 entries up in the nearly empty table of layer maps, and now
  missed the cache for each. That is why the index has the revision of each deletion.

## Rejected

- **Pacing the deletion log like the journal,** or collecting garbage less often. A write uses a new layer map at once, so the log must not fall seconds behind.
- **Granting a restricted gateway the next layer in advance.** Its blocks there would [survive a rollback](restricted-gateways.md).
- **An array by volume id.** It helps only if the snapshots are taken in the order of the ids, as in the benchmark, and deleted volumes make it sparse.

## What stands in the way

The leader's thread is at its limit of 50%, and its profile is flat. A quarter is system calls, for 5,000 replies a second, and the loopback interface also charges their delivery to it. A ninth is
the renewals' cache misses. The next step would be threads for the leader's connections, as the servers have.

A volume's record has room for a layer map even if it has none: 65 bytes per slot of the table, against 17 plus 41 and 17 in the tables that it needed before.
