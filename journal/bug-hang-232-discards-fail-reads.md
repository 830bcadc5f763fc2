# HANG-232: discards on a full cluster made reads fail

- **Found by** an independent test of the system's limits, run by a model.
- **Symptom.** An image filled the smallest of three disks to 90%, and 27 clones each discarded every second block, until discards failed with
  `ENOSPC`. After a detach and an attach, so did 107 of 107 reads of unchanged blocks of the last clone, with all servers up.
- **Cause.** A discard of a shared block stores an index entry, and at 96.5% a disk refused entries that need a new index page. The replicas refused
  different discards, so the next attachment had to merge and seal the chunk. That merge had no more room than the discards.
- **Fix.**
  - Discards stop at 96%, a replica's catch-up at 96.3%, and the pages of merges at 97%. That is room for the entries of scattered discards over twice the disk's size.
  - Every reserve ends, because the largest replica accepts the refused discards of all guests. So once eight merges have failed for lack of space with all members present,
    a read asks all members. It succeeds without a seal if, for each block, a quorum has the newest version and outranks the rest. That covers every acknowledged block.
- **Cost.** Discards of shared blocks fail 0.5% of a disk earlier. Reads of such a chunk take three requests.
- **Tests.** `test_clone_serves_reads_after_its_discards_have_filled_the_cluster`, `DiscardsLeaveIndexPagesForCatchUpAndSeals`, `ChunkWithoutSpaceToMergeServesTheBlocksThatAQuorumHas`,
  `spec/unsealed_read.pml`, and the scenario `read_chunk_without_room_for_a_seal` with the mutation `r6_read_unsealed_single_copy`.

## A guess that the model refuted

Equal replies of all members seemed final even beside a seal that is on its way, since that seal applies only to its digest. But the replies are not simultaneous.
B replies, merges C's interrupted write and is sealed with it. C adopts an earlier client's seal from A, which drops the write, and replies last.
So a chunk with a sent seal has no such reads, and each such read aborts the round whose digests may be older.

The first version also failed a read that had met a slow member just before the reconciliation gave up, which a cluster test on a loaded machine showed.
Only a read that all members have answered now gets that error.

## What remains

Once the reserve is used up too, a read fails with `ENOSPC` if it includes a block whose refused write only one replica has stored, and a snapshot waits for space.
Returning either version would let the block change later: by a merge, or by the loss of that replica. `test_discard_bugs.py` has the expected failure.

| Option | Why it was not built |
|---|---|
| Seal one replica that has merged a second, and let the third adopt that | It frees space instead of needing it. But it can seal data with one copy, which is [DATA-104](bug-data-104-single-copy-on-full-replicas.md) again, and the client cannot tell. |
| Send a write to the third replica only after a full one has accepted it | It would bound the differences by the queue depth, and costs a second round trip while a replica is full. |

[HANG-18](bug-hang-18-overwrites-during-fold.md#what-remains) and [HANG-150](bug-data-104-single-copy-on-full-replicas.md) have other causes: the first needs a new block, and in the second two replicas may not vote.
