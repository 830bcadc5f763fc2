# DATA-52: a retention ran out while `volume restore` was refused

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** Two of three servers were down past the end of a retention. The volume was purged on their return.
- **Cause:** The trash's clock was the leader's running time, also without a commit quorum.
- **Fix:** It runs only while the leader has a commit quorum, and its state is not marked as stale.
- **Test:** `test_retention_does_not_run_without_a_commit_quorum`.
