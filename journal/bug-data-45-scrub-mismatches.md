# DATA-45: mismatches in a scrub under load, and a paused gateway's successful request

- **Found by:** The cluster tests ([their bugs](bugs-cluster.md)). A review, run by a model, suspected wrong data. Both
  symptoms have now been reproduced without any. The original runs left no evidence of their own causes.
- **The mismatches:** Under a verified load, eight scrubs without a fault counted 0. Right after one disk had 150 ms of
  latency for 3 s, three counted 760, 763 and 447. Clients skip such a replica, so it lags until repair. Every read was
  correct, and the final scrub counted 0.
- **The request:** 21 of 400 reads sent right after `kill(SIGSTOP)` completed, with the gateway's main thread at the lowest
  priority. None of 400 did once all threads had stopped. Such a request precedes the forced attach.
- **Cause of a hidden mismatch:** A scrub repaired a block that had been outdated before it began, but dropped it from the
  count if a guest overwrote it before the scrub ended.
- **Fix:** A write that is newer than the chunk's merged versions no longer cancels the count of a merged block. Versions
  issued during the scrub still do not count, because they may be on their way.
- **Test:** `MismatchTallyTest.LaterOverwriteDoesNotHideMismatch`.
