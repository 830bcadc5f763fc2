# PROMISE-15: replicas share a rack from 80% fill, not 85%

- **Found by:** An independent comparison of the promises, run by a model.
- **Cause:** The fix of [HANG-7](bug-hang-7-rack-fills.md) planned up to 80%. The monitors know only the mean size of a
  partition, so the plan needs a margin.
- **Tried:** Planning up to 85%. HANG-7's script then failed: a server of 512 MiB reached 92%, at which writes are refused.
  Steps that filled all the room took that server to 86 and 89%.
- **Fix:** The first plan keeps a margin of three standard deviations of the planned data, and at most 5%. When a server has
  received what its limit allowed, the monitors plan again from its real usage, for at least half of the room up to 85%. They wait for every
  running server's report of the present epoch, because an older one omits the replicas that are still empty.
- **Cost:** The replicas that fill the margin share a rack for a while, and are copied twice.
- **Tests:** `PlanCacheTest.RepeatedPlansReach85Percent` and `test_drain_keeps_racks_apart_below_85_percent`.
