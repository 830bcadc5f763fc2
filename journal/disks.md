# The disk as the unit of failure

## The problem

Release 0.1.0 knew two kinds of disk: one that passed the rollback check, and one to format. Registering without a
disk was final. Tests with operators' mishaps showed what that costs:

- Two disks that appeared 40 s late after a power cut were never read again, and acknowledged writes were lost.
- A disk that failed for 2 s on each of two servers stalled thousands of partitions for good.
- After a power cut that emptied every write cache, the advice of `accept-loss` led to formatting all disks.
- A dead disk was refilled on its own server's other disks, at the speed of one server, and every connection closed.

## Who knows which disk holds a replica

| Option | For | Against |
|---|---|---|
| The monitors record each replica's disk, and a copy votes only after that commit | Exact: each offline disk is judged alone, and the server can create copies meanwhile | 196,608 more records; a monitor round trip before each new replica votes and in each local move; nothing of it may be stored before an upgrade is finalized, so the old code path would have had to stay |
| The monitors record the partitions of closed disks only | Small | A server that starts without a disk does not know them, so the record is a superset anyway |
| **Each disk lists its own, as before, and no partition is ever listed twice** | No new record: an absent disk simply stays in the registration, which 0.1.0 can read | While any disk is absent, its server creates no copy and confirms no deletion |

The third was built. Its cost is that a server with an absent disk takes no part in other rebuilds, which matters
only in clusters of four or five servers.

The first draft let such a server place partitions that it newly joined. That is unsafe: a server keeps listing the
empty partitions that it left before the first volume existed. If the absent disk lists one, and later returns while
the other disk is absent, an empty copy votes.

## Refilling in place

With three servers nobody else can take a dead disk's partitions. Release 0.1.0 kept the new copy from voting until it
had merged from both others, so a second failure during hours of refill stalled the partition. Now the server leaves
the row and joins it again through an ordinary rebuild, which needs no new message and lets it vote within seconds.
Going from three replicas to two is always safe, because every old quorum includes a survivor. Going from two to one
looked equally safe and is not: a write from before the first step may be on the other survivor alone.

## Moves between a server's disks

Mirroring every change to both disks until the handover would never pause a replica, but it needs a second
implementation of the store's thirty operations. Instead the batch stops voting for its last differences and one record
write, and fetches what it missed afterwards. That can stall a request only if another replica is away, so such
partitions do not move unless their disk is nearly full.

The target first, then the source, is the obvious order for the two record writes, and it is wrong: after a crash
between them both disks list the partition, and either may return alone. With the source first, nobody lists it, which
only stalls until both are there.

A partition's size was first measured without its index. A small partition could be twice as large as measured, so
its move overshot, and the next one moved it back. A limit of four moves an hour only hid that. The estimate now counts
a block for each slot's index and each layer's record. The limit stays, for guests that keep writing and discarding.

## What the simulator and a review found

- Formatting started while the old store still had a superblock write in flight. It landed last, and the disk came back
  with its old identity (2 seeds in 8,000). A format now waits for the device to be idle.
- A process that died after storing its pending incarnation left an entry with the same number as its successor's. A
  client's position was compared with that entry, and failed an intact disk.
- A failed disk was kept as a margin because a draining disk had room, so the refill never began.
- Missing partitions were divided among the absent disks with rounding down. One of two disks then reported none, and
  was released although it held the last copy.
- Salvage stopped at three holders, and could leave out the only intact copy.
- io_uring runs the reads and writes of a FUSE file inside the submitting call, so a hung test disk stopped the whole
  server. They are now handed to a kernel thread.

## Telling a slow disk from a busy one

Mean latency names the busiest disk, not the broken one. Busy time per operation ignores queueing, but underrates a
parallel device: 100 ms at a depth of 32 reads as 3 ms. The server reports the larger of that and the latency of the
operations that found the device idle. With a service time of 10 ms it reports 10 ms both when idle and at a depth of 50.

## Refilling in place

The first version removed a lost replica from its row as soon as both survivors reported complete copies. That flag does
not cover a write that a replica missed without knowing it, and one seed in 48,000 lost such a write. The row now shrinks
through an ordinary move, which makes the survivors merge.

A row of two has no spare replica. In 5 seeds of 100,800, passing errors outlasted the rebuild delay, and another server
was wiped or rolled back before the first had joined again. So an offline disk is refilled in place only after
60 s of uninterrupted absence, or after `kobalt disk remove`. Keeping the server in the row with an empty copy would lift that limit.

## The speed of a disk's rebuild

`bench/disk_rebuild` first throttled only one disk of each server's ten, so its early figures meant nothing. With all
throttled, the rebuild ran at the pacer's floor: a 256 KiB piece takes 10 ms on such a disk, which always misses the
latency target. That floor was 8 MiB/s per server, however many disks it had. Each run had an 8-core machine of its own.

| Floor per server | Lost | Rebuild, s | Worst second's p99, ms |
|---|---|---|---|
| 8 MiB/s | 1.11 GB | 23, 21, 23, 23, 24, 24 | 13, 13, 30, 48, 65, 73 |
| 20 MiB/s | 1.11 GB | 15, 16 | 37, 52 |
| 40 MiB/s | 1.11 GB | 11 | 17 |
| 4 MiB/s per disk, on later code | 1.27 GB | 13, 14, 13, 13, 14, 14 | 51, 80, 117, 80, 97, 172 |

The floor per disk was chosen from the single run with 17 ms, which the later ones did not repeat. Between them the
pacer began to tolerate more slow operations, and the client's hedging and windows changed. Which of these raised the
p99, or whether that run only had a quiet machine, is not known. The next step is to bisect them on dedicated cores,
and to make the pieces smaller on slow disks.

## Completions of the disk ring

With `IORING_SETUP_COOP_TASKRUN`, the kernel posts a completion only when the submitting thread next enters it. A loop moves between threads, so that
thread may be busy with another loop. In a test program whose submitter kept running, a direct read of 4 KiB appeared after a median of 4.0 ms, the
timer tick, and after 22 us without the flag. The flag is gone. What its interrupts cost a busy server was not measured.
