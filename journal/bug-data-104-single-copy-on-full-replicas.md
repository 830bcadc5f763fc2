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

## A proof that was wrong

DATA-133 is the same state without a crash of A, while C is down or lost. Release 0.3.0 left it open with this argument. In both of these runs A is full, and
the client has crashed.

1. B and C acknowledged the write, and then C stopped.
2. C stopped, and then the write reached B alone.

A and B cannot tell them apart, the first must serve the write, so the second serves it with one copy. Both premises fail. A read may wait, as it does
in HANG-150. And the runs are equal only because nobody told A of the acknowledgement. The claim above that the older block was zeros is false too: A may have
missed it. [DATA-133](bug-data-133-write-sealed-with-one-copy.md) has the fix.

**Tests.** `test_stray_write_on_full_replicas.py`, `damage_stray_write_beside_full_replica` and `damage_stray_write_beside_two_full_replicas` with the mutation
`r10_omit_only_copy`, and an expected failure in `test_space_bugs.py`.
