# STATUS-65: on an erased etcd, three queries report an empty cluster (open)

- **Found by:** An independent test of recorded histories, run by a model.
- **Symptom:** Until a server reaches the monitors, `status`, `map show` and `server list` succeed with no server and no volume. guarantees.md says
  that queries fail, as the catalog's do.
- **Cause, by reading:** `check_catalog_known` in `monitor/request_router.h` guards only the catalog's routes.
- **Fix:** None has been tried.
- **Test:** `test_erased_etcd_reports_no_empty_cluster`, an expected failure.
