# HANG-65: later writes starved a discard

- **Found by** an independent test of the client's fixes, run by a model.
- **How it showed.** With no fault, a discard took 14 s instead of 0.01 s while writes were in flight within its range.
  No release had the bug.
- **Cause.** Since the fix of [HANG-52](bug-hang-52-write-behind-discard.md), writes pass a discard that has not started.
  That discard waited for every overlapping write, including those.
- **Fix.** It waits only for the writes that were submitted before it. It skips the pieces that later ones are writing,
  and its second run holds further writes back.
- **Test.** `ReplayQueueTest.LaterWritesDoNotStarveADiscard`.
- **Cost.** None known.
