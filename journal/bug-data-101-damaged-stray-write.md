# DATA-101: a damaged stray write and a power cut destroy the old block

**Found by** the simulator's `random`, in one seed on full disks. It is open.

A write reaches only B and is never acknowledged. B's copy is damaged, A's machine restarts without a clean stop, and the client dies.
The block then has no good copy on any replica, although A and C had the acknowledged content. Reads fail until it is overwritten.
The run is inside the fault model: one replica lost data, and one machine lost power.

**Cause.** A's copy is unverified, so its older block is no evidence that the write was never acknowledged (`is_block_lost` in `chunk_merge.cc`).
A stores the block as unknown. A and B are then a majority, and C follows.

**Wrong guess.** The rule by which a full replica omits data plays no part: the trace has no fetch of the block. Full disks only kept the write on one
replica. Three real servers with free space show the same loss, and keep the old block without the power cut, or with `trust_flushes`.

In the seed, one more read returned the new data from B, which already reported the block as unknown. A guest's read of one block may come from
memory (`kWithCachedData`); repair does not use that copy.

| Option | Verdict |
|---|---|
| A keeps its older block | The servers cannot tell this state from one in which A and B acknowledged the write and A's disk lost it. That write would silently revert, which the guarantees exclude. Only a holder that survives knows which it was. |
| A keeps its older block and waits for an operator, as for a lost copy | Safe, and the old content stays recoverable. But the whole chunk would wait instead of one block failing, and it needs a command and a finding. Not built. |
| The generator avoids the combination | No: it is inside the fault model. 400 seeds of `random_full_disks` did not repeat it. |

**Tests.** `test_damaged_stray_write.py` has the cases that work, and `tests/known_bugs/test_damage_bugs.py` the loss.
