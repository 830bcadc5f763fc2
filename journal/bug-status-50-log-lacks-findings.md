# STATUS-50: the audit log lacked some findings

- **Found by:** A reading of the code, by a model.
- **Symptom:** The findings about backups, disk keys and recoveries had no `finding.KIND` event, and the log could say `cluster.ok`
  while they made health `degraded`.
- **Cause:** The event recorder read the status before the leader had added them.
- **Fix:** It reads the status that operators see.
- **Test:** `test_queued_job_outlasts_a_restart_of_the_cluster`.
