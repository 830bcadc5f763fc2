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

## Reads of a refused write's blocks

**Cause.** With one replica full and one down, only the third has the write. Its seal needs a merge into the full replica, and after 32 refused merges the
reconciliation failed, and its reads with it.

**Fix.** A refused merge is final only if every member has reported a digest. Until then the read waits, like any request without a safe quorum.

**Why it cannot always succeed.** The old data may have been on the absent replica and on the one that the refused write overwrote, so only the absent one has it.
The new data has one copy, and no room for a second. Sealing that copy was tried, and let one lost disk make a block unreadable after it had been read.

**Tests.** `test_read_of_refused_writes_succeeds_with_one_replica_full_and_one_down`, and
`ReplicationTest.ReconciliationWithoutSpaceToMergeHoldsReadsAndReleasesWrites`.

## What remains

A discard of part of a shared block fails once such discards have filled the disk to 93.5%. No design lets them all succeed, if a discarded range reads as
zeros and a snapshot or a clone takes no space in proportion to its data:

1. Take a volume with `n` blocks of random nonzero bytes, `k` clones of its snapshot, and a cluster with `f` free bits, reserves included.
2. In each block of each clone, discard any subset of the first 7 sectors. The `2^(7nk)` outcomes all read differently, so each needs its own stored state.
3. The snapshot keeps every block, so the discards free nothing, and the cluster has at most `2^f` states to tell the outcomes apart.
4. Creating the clones reserved nothing that grows with `n`, so `7nk > f` is reachable. Then some discard must fail, wait for space, or be forgotten.

Forgetting it returns data where zeros are promised. Waiting hides the cause, whereas on `ENOSPC` QEMU pauses the guest and reports it.

The limit could be moved. A mask of zeroed sectors in the index would need an entry instead of a block, at the price of a new disk format and a merge of two
layers in each read. Reserving those entries at each snapshot and clone would remove the limit, and with it their constant cost. Neither was built.
