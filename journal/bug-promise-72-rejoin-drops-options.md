# PROMISE-72: rejoining a monitor drops its `--api-address` and `--http-address` (open)

- **Found by:** An independent test as a first-time operator, run by a model.
- **Symptom:** After the join that replaces a monitor or recovers etcd, the monitor refuses remote connections to its API and its metrics. The join
  says nothing, and health is `ok`.
- **Cause, by reading:** `admin/join.cc` and `deploy/service.cc` overwrite the service file, which is where the manual puts those options.
- **Fix:** None has been tried.
- **Test:** `test_rejoin_of_a_monitor_keeps_its_api_address`, an expected failure.
