# PROMISE-15: replicas share a rack from 80% fill, not 85%

- **Found by:** An independent comparison of the promises, run by a model.
- **Cause:** The fix of [HANG-7](bug-hang-7-rack-fills.md) plans up to 80%. The monitors know only the mean size of a
  partition, so the plan needs a margin.
- **Tried:** Planning up to 85%. HANG-7's script then failed: one server reached 92%, at which writes are refused.
- **State:** Open. A fix needs each partition's size in the servers' reports.
- **Test:** `test_drain_keeps_racks_apart_below_85_percent`, an expected failure.
