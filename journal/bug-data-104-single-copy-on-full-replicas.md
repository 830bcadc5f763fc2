# DATA-104: a write takes effect with one copy on full replicas (open in part)

A write reaches only B. A has exhausted its reserve, and its machine has crashed. To vote again, A stores the write's version without the data.
If B's copy is then damaged, a majority has the block as unknown, although the write may never have been acknowledged.
An overwrite needs no space and keeps its data, so the older block was zeros, or in a snapshot or an origin.

| State of the third replica, C | What A does |
|---|---|
| Down, or its disk is offline | Fixed: A omits nothing. It could not vote without C anyway, and the single copy would have lasted for C's whole outage. |
| It has space | A omits the data, and C's own repair makes the second copy. |
| Full too, or lost | A omits the data. The write has one copy until space is freed. |

**Why the last case stays.** A cannot tell whether it acknowledged the write and then lost it, so no read may return the older block. No disk has room for a
second copy. A read of the block therefore either returns a write that has one copy, or returns no data. Promise 30 says that a full cluster serves reads,
so it must be the first. The seal that any read of the chunk needs decides all of its blocks together.

| Option | Verdict |
|---|---|
| A waits until two members have the write, or space is freed | Built. It loses nothing, but `serve_on_full_disks` stalled for good in both seeds that ran. A chunk that does not vote also refuses the discards that would free space. |
| Only the blocks of the write wait or fail | It would still break promise 30 for them, and needs votes and seals per block. Not built. |
| A larger reserve | Every reserve ends. |

**Tests.** `damage_stray_write_beside_full_replica` with the mutation `r10_omit_while_awaiting_member`, and an expected failure in `test_space_bugs.py`.
