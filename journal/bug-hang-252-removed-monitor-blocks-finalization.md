# HANG-252: a removed monitor of 0.2.0 blocked the finalization

- **Found by** an independent test of the operator's tools, run by a model.
- **Cause.** `ReleaseTracker` never forgot a monitor.
- **Fix.** The prober drops each monitor that has left the set.
- **Test.** `ReleaseTrackerTest.ForgetsRemovedMonitor`.
