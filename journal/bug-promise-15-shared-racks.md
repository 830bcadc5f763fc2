# PROMISE-15: replicas share a rack from 80% fill, not 85%

- **Found by:** An independent comparison of the promises, run by a model.
- **Cause:** The fix of [HANG-7](bug-hang-7-rack-fills.md) planned up to 80%. The monitors know only the mean size of a
  partition, so the plan needs a margin.
- **Tried:** Planning up to 85%. HANG-7's script then failed: a server of 512 MiB reached 92%, at which writes are refused.
- **Fix, in part:** The margin is three standard deviations of the planned data, and at most 5%. A half-full server of
  1 TiB is planned up to 84.65%, one of 100 GiB to 83.9%, and one under 5 GiB to 80%.
- **Open:** The rest needs each partition's size in the servers' reports.
- **Tests:** `PlanCacheTest.MarginBelow85PercentShrinksWithTheServersSize`. `test_drain_keeps_racks_apart_below_85_percent`
  has servers of 128 MiB, and is an expected failure.
