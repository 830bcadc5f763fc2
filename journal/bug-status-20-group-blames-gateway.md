# STATUS-20: a snapshot of several volumes blamed a healthy gateway

- **Found by:** An independent test of snapshots, run by a model.
- **Symptom:** A restarted gateway could not reconcile a chunk without a quorum. The command said that it did not answer.
- **Cause:** The leader took a missing report for silence.
- **Fix:** It says so only if the holder's lease has expired, and otherwise points to `kobalt status`.
- **Test:** `test_failed_group_does_not_blame_a_holder_that_renews_its_lease`.
