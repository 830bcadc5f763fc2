# DATA-101: a damaged stray write and a power cut destroy the old block

**Found by** the simulator's `random` and `random_full_disks`, in about 1 of 3,000 seeds.

A write reaches only B and is never acknowledged. B's copy is damaged, A's machine restarts without a clean stop, and the client dies.
The block then had no good copy on any replica, although A and C had the acknowledged content. Reads failed until it was overwritten.
The run is inside the fault model: one replica lost data, and one machine lost power.

**Cause.** A's copy is unverified, so its older block is no evidence that the write was never acknowledged.
A stored the block as unknown. A and B were then a majority, and C followed.

**Wrong guess.** The rule by which a full replica omits data plays no part: the trace has no fetch of the block. Full disks only kept the write on one
replica. Three real servers with free space show the same loss, and keep the old block without the power cut, or with `trust_flushes`.

In the seed, one more read returned the new data from B, which already reported the block as unknown. A guest's read of one block may come from
memory (`kWithCachedData`); repair does not use that copy.

| Option | Verdict |
|---|---|
| A keeps its older block | The servers cannot tell this state from one in which A and B acknowledged the write and A's disk lost it. That write would silently revert, which the guarantees exclude. Only a holder that survives knows which it was. |
| A keeps its older block and waits for an operator, as for a lost copy | Chosen. It works for every older content, also an absent block or one in a lower layer. The chunk waits instead of one block failing. |
| A stores the block as unknown, and keeps the old one in its quarantine | Only one block would fail. But the quarantine needs space, does not move with the partition, and cannot hold an absent block. |
| The generator avoids the combination | No: it is inside the fault model. 400 seeds of `random_full_disks` did not repeat it. |

**A wrong fix.** One commit let A keep its older block once every member had answered, since the other state seemed to need two replicas that
lose data. It passed every simulator run. A tester, a model, then showed on real servers that B's block is also unknown while it is merely unreadable
for seconds, which the fault model tolerates. An acknowledged write reverted for good. `test_unreadable_holder.py` has that case.

**Fix.** A merge stores a block as unknown only if a majority really has it so. If the majority would need A's possibly lost copy, the write is
*undecided*, and A's recovery of the chunk does not end. After 3 s A reports the range. After `damage accept-loss`, B makes the block durably
unknown, takes a new incarnation, and replaces it with the newest intact block of the others.

| How the write is given up | Verdict |
|---|---|
| A's merges go without it, and the next seal outranks it | The first fix. No seal follows on a cleanly detached volume, so B stayed `no_good_copy`. A also went without B's seal, and forgot the decision at a restart. |
| A stores its older content under the write's version | The older block may be absent or in an origin, and B's copy may become readable again. |
| B marks the slot as lost and restores it | That takes the others' stray writes below B's seal, in all 128 blocks. |
| B reverts the one block | Chosen. The incarnation keeps a copy or an acknowledgement from B that is still in flight from counting. |

**A full replica** could also store an intact stray write as unknown: [DATA-104](bug-data-104-single-copy-on-full-replicas.md).

**Tests.** `test_damaged_stray_write.py`, `spec/undecided_write.pml`, the scenarios `damage_stray_write_beside_power_cut`, `damage_last_copy_of_*` and `give_up_last_copy_of_*`,
and the mutations `r10_adopt_undecided_write` and `r10_skip_undecided_write`.
