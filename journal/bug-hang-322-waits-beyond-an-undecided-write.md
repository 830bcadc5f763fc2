# HANG-322 and HANG-323: an undecided write delays more than its range

**Found by** an independent test of recorded histories, run by a model.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| HANG-322 | With two undecided writes in a chunk, the overwrite of one is stored, but not answered until the other is decided. | A copy acknowledged a write only if its whole chunk voted. | A chunk that has an undecided write acknowledges writes. The copy is a source of every merge, and answers no read, so R5 and R8 hold. |
| HANG-323 | While a write is undecided, one more failure stalls the other chunks of its partition that no client has used since the restart. | One failed chunk failed the partition's merge, so the whole copy stayed unverified. | A merge returns the chunks that it has left out. Once every member has been merged in that way, all other chunks vote. |

An earlier guess was that HANG-323 needs a durable mark per chunk. The list in memory needs no format, and a restart rebuilds it from the same merges. It
leaves one case: the process restarts while a write is undecided and another member is down. A partition with over 1,024 damaged chunks gains nothing.

The first test of HANG-323 used a volume that was created after the crash, which [another rule](writes-at-risk.md) now serves. It therefore also reads the damaged volume.

**Tests.** The last two of `test_damaged_stray_write.py`, the scenario `serve_beside_undecided_writes`, the mutations `r10_unmerged_chunk_votes` and
`r10_undecided_chunk_refuses_writes`, and `spec/undecided_neighbors.pml`.
