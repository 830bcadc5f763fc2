# HANG-247: a silent S3 server blocks the API's lists and the jobs of other targets (open)

- **Found by:** An independent test of backups, run by a model.
- **Symptom:** After four listings of a target that does not answer, `/v1/status`, `/v1/volumes` and `/v1/gateways` of that monitor get 503 for over
  60 s, although the clients have disconnected. Four uploads to such a target also stall the worker's jobs for healthy targets.
- **Cause, by reading:** `api/api_server.cc` runs the listings in the four threads of all lists, and `admin/backup/backup_requests.cc` gives them no
  cancellation check. `backup/backup_content.cc` has one semaphore of 32 packs per process, which an upload holds through its retries.
- **Fix:** None has been tried.
- **Test:** `test_silent_target_leaves_the_api_status_available`, an expected failure. It shows the first form.
