# STATUS-22: a rebuild that could not finish kept showing a time left

- **Found by:** A test run by a model.
- **Symptom:** `kobalt status` showed `about 1s left` for a rebuild that made no progress.
- **Cause:** The estimate used the mean rate since the start, which hardly falls when little work remains.
- **Fix:** There is no estimate after 10 s without copied data or a finished partition, or when no partition has finished
  within twice the estimate plus 10 s.
- **Test:** `ProgressEstimatorTest.HasNoEstimateWhileNoPartitionFinishes`.
