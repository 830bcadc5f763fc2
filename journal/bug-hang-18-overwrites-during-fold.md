# HANG-18: on a full cluster, deleting a snapshot makes overwrites fail

**Found by** an independent test of the store, run by a model. About 30 overwrites failed with `ENOSPC` while the deleted snapshot was folded.

**Cause.** From the deletion on, a write goes to the layer into which its own is folded. Until the fold reached the chunk, the old data was still in the
higher layer, so the write counted as new data.

**Fix.** A write may use the reserve if each of its blocks has older data in its own layer or a higher one. The fold frees that data.

**Tests.** `FullDiskAcceptsOverwriteOfBlockThatIsNotFoldedYet`, and `while_a_snapshot_is_deleted` in `test_capacity.py`. **Cost:** none unless the disk is full.
Reads after a client's crash are [HANG-4](bug-hang-4-full-replica.md).

## Discards of part of a shared block

**Cause.** The rest of a block that a snapshot or an origin shares needs a new copy, and a server could not tell that write from any other.

**Fix.** The client marks it in the request's range, which writes did not use and release 0.1.0 ignores. It may fill the disk to 93.5%, which leaves the
rest of the reserve to seals and overwrites.

**Tests.** `PartialDiscardsOnFullDiskLeaveRoomForSealsAndOverwrites`, and `test_discards_of_parts_of_shared_blocks_succeed_on_a_full_cluster`.

## Still open

| `ENOSPC` for | Why it remains |
|---|---|
| A read of a refused write's blocks, with one replica full and one down; of its whole chunk, if that is not reconciled | Only the third replica has the write. Sealing it without a second copy was tried, and let one lost disk make the block unreadable. The client would have to take the write back. |
| A discard of part of a shared block, once such discards have filled the disk to 93.5% | Each needs a block, so any reserve ends. Ignoring the discard would return data where zeros are promised. |
