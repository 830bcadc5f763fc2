# Testing and measuring what guests do

## Data

Ten million recorded requests and a million simulated schedules missed that a CRC32C does not identify content, because
all of them wrote random bytes. The generators now write three more kinds: blocks that end with their own CRC32C, zeros,
and blocks that are equal everywhere.

A checksum in the last four bytes of a *block* does not survive a sector write, after which the block's CRC32C is random
again. Each *sector* therefore ends with the CRC32C of the block up to that point. That depends only on the sector,
because every prefix that ends with its own checksum leaves the same state. Any mix of such sectors has one CRC32C.

Two mistakes on the way:

- The first store test for the power loss passed without the fix. It filled 200 blocks; with the whole chunk filled, it
  fails at its 31st seed.
- The fault harness's "zero" payload was pseudorandom data with id 0, which its decoder reported as zeros. A review found
  that, not a run.

## Lost writes

The fix of [DATA-40](bug-data-40-damaged-last-commit.md) has since replaced this decision.

The simulator drops and misdirects writes only in the data area, because losing the end of the log is a rollback that
nobody may have seen. That is not quite enough. Seed 89216 at commit `4e6669e` dropped the data of a server's last commit,
hung the disk before the confirming commit, and cut the power of every server and of the client. The third replica had
missed the write, and the second stayed down during the restart. The write was lost, exactly as the
[boundary](../docs/reference/guarantees.md#the-boundary) of the fault model says. It was one seed in about 270,000.

No recovery rule can prevent that loss. Compare two histories of replicas A, B and C, in which C misses a write and B stays
down after a power cut:

| | A's disk | The write |
|---|---|---|
| Dropped write | Has the log record, and has dropped the data but reported its flush | Acknowledged by A and B |
| Ordinary power cut | Has the log record; the data was still in the cache | Never acknowledged |

A, C and etcd hold the same bytes in both. In the second they must serve the old data, so they serve it in the first.

| Option | Outcome |
|---|---|
| Keep the record's versions as unknown blocks, or withhold A's vote until B answers | Every power cut from which one server does not return would fail or stall the blocks that were being written. `tear_last_commit_without_other_holder` forbids that. |
| Flush the data before writing the record | Adds a flush to every write, and a disk that drops the record instead loses the same write. |
| Have the simulated disk restore, at a crash, what it lost within two flushes | Rejected by a review. It also undid confirmed commits and rollbacks that a monitor detects, and ignored misdirected writes. |
| Have it restore only a commit that is in the state above | Chosen. |

The fault itself is unchanged. When a server opens the disk, `restore_unwitnessed_commit` runs the production recovery on
the disk with and without its lost writes. It restores blocks only if the last commit would be dropped, etcd does not expose
that, and another member lacks one of its versions; and only the blocks that this commit needs. The knowledge of a running
client or server does not count, because it may crash before it reports. `roll_back_behind_client` and
`lose_cache_of_offline_disk` cover those witnesses. `lost_commit_scenarios.cc` reproduces the seed, and requires that the
commit stays lost when the monitors know of it or every member has the write.

## Memory under varying load

`test_long_run.py` failed only on a busy machine, where it ran for 200 s and more: a server grew from 26 to 35 MB in steps of
2 MiB. The growth followed time, not writes. Every 10 s the buffer pool destroyed unused buffers inside huge pages that
another buffer kept mapped, and those holes were never used again. Commit e94f5d2 keeps such buffers in the pool. The
unchanged test failed three of three concurrent runs before it, and passed three of three after it. Those took 304 to 330 s
against 198 to 205 s, with other tests running and 41% CPU steal. The effect on speed was not measured.

## Many guests

`kobalt bench` goes through libkobalt with one thread per volume, so it cannot be 360 guests behind gateways.
`bench/guest_driver` reuses its request generator and verifier over libnbd.

- The quiet guests have their own thread. Otherwise verifying a neighbour's 1 MiB read would count as their latency.
- In the main job, arrivals wait while a guest's queue is full, and those still waiting at the end count with their age.
  `bench/overload` drops them instead, so that it measures the cluster's recovery and not the guests' backlog.

On release 0.1.0, `bench/overload --cases loss pause` shows the collapse: 27% of the peak at a p99 of 25 s and no rebuild
after 50 s, where the control has 65%, 172 ms and 19 s. Five seconds after a pause it still serves 20%, against 68%.
