# HANG-322 and HANG-323: an undecided write delays more than its range (open)

**Found by** an independent test of recorded histories, run by a model. `damage accept-loss` ends both.

| Bug | Symptom | Cause | What a fix needs |
|---|---|---|---|
| HANG-322 | With two undecided writes in a chunk, the overwrite of one is stored, but not answered until the other is decided. | A copy acknowledges a write only if its whole chunk votes. | Acknowledgements from a copy that does not vote, which changes rules R5 and R8. |
| HANG-323 | While a write is undecided, one more failure stalls the other chunks of its partition that no client has used since the restart. | One failed chunk fails the partition's merge, so the whole copy stays unverified. | A durable mark per chunk, so that the partition's mark can end. |

Neither was attempted. **Tests.** Two expected failures in `test_undecided_write_bugs.py`.
