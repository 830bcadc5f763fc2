# HANG-77: a replica did not catch up once partial discards had reached their limit

- **Found by** an independent test of the fix of HANG-74, run by a model.
- **How it showed.** On a full cluster, a server was stopped while partial discards of shared blocks went on until `ENOSPC`.
  It then never caught up. No data was lost, and reads worked.
- **Cause.** Repair had the same limit of 93.5% as those discards. The other replicas reached it exactly, so a replica that
  needed one block more for the same data could not store it.
- **Fix.** A replica's repair has a limit of its own, 93.8%, below the 94% of other discards.
- **Cost.** A repair that does not fit fills a disk by 0.3% more. A disk that was fuller than the other replicas' by more than
  that still needs free space to catch up, as it does after any missed write.
- **Test.** `test_replica_catches_up_after_partial_discards_have_used_their_reserve`.
