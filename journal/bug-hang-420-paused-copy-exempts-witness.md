# HANG-420: a paused copy of its archive kept a slow witness from being replaced

- **Found by.** A review of the commit quorum, run by a model. It was not reproduced on a cluster.
- **Symptom, by reading.** A witness that is late for 64 commits in a row is replaced. One with a slow disk was not, so each commit waited for the timeout
  and then asked all voters.
- **Cause.** A witness that reported an unfinished copy never counted as late. A copy that only shortens the archive pauses between changes, and continues only
  when the witness is current, so a slow witness could keep it for good.
- **Fix.** A commit is not counted only while the witness's last order is a part of a copy, and such a commit no longer resets the count.
- **Test.** `ArchiveFeedTest.PausedCopyDoesNotCountAsCopying` checks the condition. No test runs the replacement itself with a paused copy.
