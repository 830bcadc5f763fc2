# DATA-104, DATA-133 and HANG-150: a write takes effect with one copy on full replicas

A write reaches only B. A has exhausted its reserve, and its machine has crashed. To vote again, A stored the write's version without the data.
If B's copy was then damaged, a majority had the block as unknown, although the write may never have been acknowledged.
An overwrite needs no space and keeps its data, so the older block was zeros, or in a snapshot or an origin.

## Fix

| What A knows of a write for which it has no room | What A does |
|---|---|
| It is sealed, or the third replica, C, has its data. | A omits the data. |
| Its holder has reported its positions since the restart, and it [hides no earlier holder's write](bug-data-160-write-hidden-by-skipped-write.md). | A does without it, because it has lost no acknowledgement of that generation. |
| Neither | The chunk waits until a replica has room (HANG-150). If B's copy is damaged meanwhile, the write is [undecided](bug-data-101-damaged-stray-write.md), and the older block survives. |

| Option | Verdict |
|---|---|
| A always waits | Built. It loses nothing, but `serve_on_full_disks` stalled in most seeds. Its writes are those of a running guest that got `ENOSPC`. |
| A waits unless the write's holder has reported | Chosen. |
| Only the blocks of the write wait | It needs votes and seals per block. Not built. |
| A reserve for this repair alone | Every reserve ends: B accepts the refused writes of all guests until it is full too. |

**Wrong guess.** The stall seemed to prove that a full cluster cannot both serve and keep two copies. But a holder verified a copy only for a whole
volume, which needs the disk's record to cover the earlier holders, and the scenario's attach was too recent for that. For its own writes, a holder needs no record.

## What no fix can remove

DATA-133 is the same state without a crash of A, while C is down or lost. Compare two runs, in both of which A is full, and the client has crashed.

1. B and C acknowledged the write, and then C stopped.
2. C stopped, and then the write reached B alone.

A, B, the monitors and the next client have the same state in both runs, so they act alike. In the first run only one server has failed, so a read must
be served (promise 30, and [HANG-4](bug-hang-4-full-replica.md)), and it must return the write. So it returns the write in the second run too. No later read
may return the older block. The cluster may have no other disk with room: guests' data is incompressible, and A can have missed more of it than any reserve holds.
So B has the only copy, and its loss leaves no right answer. The one alternative is to refuse the reads of the first run, which is HANG-4.

HANG-150 has the same two runs, with A in the place of C. There the first needs a disk that has lost a flushed write, for which
[waiting is the rule](bug-data-40-damaged-last-commit.md).

**Tests.** `test_stray_write_on_full_replicas.py`, `damage_stray_write_beside_full_replica` and `damage_stray_write_beside_two_full_replicas` with the mutation
`r10_omit_only_copy`, and two expected failures in `test_space_bugs.py`.
