# HANG-18: on a full cluster, deleting a snapshot makes overwrites fail

**Found by** an independent test of the store, run by a model. About 30 overwrites failed with `ENOSPC` while the deleted snapshot was folded.

**Cause.** From the deletion on, a write goes to the layer into which its own is folded. Until the fold reached the chunk, the old data was still in the
higher layer, so the write counted as new data.

**Fix.** A write may use the reserve if each of its blocks has older data in its own layer or a higher one. The fold frees that data.

**Tests.** `FullDiskAcceptsOverwriteOfBlockThatIsNotFoldedYet`, and `while_a_snapshot_is_deleted` in `test_capacity.py`. **Cost:** none unless the disk is full.
Reads after a client's crash are [HANG-4](bug-hang-4-full-replica.md).

## Still open

| `ENOSPC` for | Why it remains |
|---|---|
| A read of a refused write's blocks, with one replica full and one down; of its whole chunk, if that is not reconciled | Only the third replica has the write. Sealing it without a second copy was tried, and let one lost disk make the block unreadable. The client would have to take the write back. |
| A discard of part of a block that a snapshot shares | The rest of the block needs a new copy, and a server cannot tell that write from any other. No fix was built. |
