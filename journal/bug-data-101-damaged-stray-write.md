# DATA-101: a damaged stray write and a power cut destroy the old block

**Found by** the simulator's `random`, in one seed on full disks. No release had it. One case remains, at the end.

A write reaches only B and is never acknowledged. B's copy is damaged, A's machine restarts without a clean stop, and the client dies.
The block then has no good copy on any replica, although A and C had the acknowledged content. Reads fail until it is overwritten.
The run is inside the fault model: one replica lost data, and one machine lost power.

**Cause.** A's copy is unverified, so its older block is no evidence that the write was never acknowledged (`is_block_lost` in `chunk_merge.cc`).
A stores the block as unknown. A and B are then a majority, and C follows.

**Wrong guess.** The rule by which a full replica omits data plays no part: the trace has no fetch of the block. Full disks only kept the write on one
replica. Three real servers with free space show the same loss, and keep the old block without the power cut, or with `trust_flushes`.

In the seed, one more read returned the new data from B, which already reported the block as unknown. A guest's read of one block may come from
memory (`kWithCachedData`); repair does not use that copy.

The servers cannot tell this state from one in which A and B acknowledged the write, A's disk lost it without a trace, and B's copy is damaged.

| Option | Verdict |
|---|---|
| A keeps its older block, once every member has answered and none offers the write (chosen) | The other state has two replicas that lost data, so it is outside the fault model, and its write is gone under every option. It now reverts without an error, as in release 0.2.0. The guarantees' boundary says so. This option was rejected at first, but the alternative breaks a promise inside the model to keep one outside it. |
| A keeps its older block and waits for an operator | The whole chunk would wait, and it needs a command and a finding. |
| A moves its older block to the quarantine | The guest would still get `EIO` after faults that are tolerated. |
| The generator avoids the combination | No: it is inside the fault model. `random_full_disks` met it in 2 of 1,800 seeds. |

**What remains.** If A has dropped a commit to the chunk, both replicas show damage. A torn commit that was never acknowledged and a damaged one that was
leave the same bytes, so no rule serves the old block in the first case without reverting a write in the second, which the guarantees exclude for two
damaged replicas. The block becomes unknown.

**Tests.** `test_damaged_stray_write.py`, and the random schedules. The remaining case has no test, since none could require either result.
