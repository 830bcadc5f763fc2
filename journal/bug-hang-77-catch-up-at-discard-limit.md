# HANG-77: a replica does not catch up once partial discards have reached their limit (open)

- **Found by** an independent test of the fix of HANG-74, run by a model.
- **How it showed.** On a full cluster, a server was stopped while partial discards of shared blocks went on until `ENOSPC`.
  It then never caught up. No data was lost, and reads worked.
- **Cause.** Repair has the same limit of 93.5% as those discards. The other replicas reached it block by block, and repair
  asks for up to 64 blocks at once.
- **Not tried.** A limit of its own for repair, between that one and the 94% of other discards.
- **Test.** `test_replica_catches_up_after_partial_discards_have_used_their_reserve`, an expected failure.
