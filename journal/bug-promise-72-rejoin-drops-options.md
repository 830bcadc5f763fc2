# PROMISE-72: rejoining a monitor dropped its `--api-address` and `--http-address`

- **Found by** an independent test as a first-time operator, run by a model.
- **Symptom.** After the join that replaces a monitor or recovers etcd, the monitor refused remote connections to its API and its metrics. The join
  said nothing, and health was `ok`.
- **Cause.** The join overwrote the service file, which is where the manual puts those options. That held for every unit, so a server also lost `--threads`, and etcd its quota.
- **Fix.** The join keeps each saved option that it does not set itself. Four that it sets only sometimes are never kept: a kept
  `--initial-cluster-state=existing` would stop etcd from founding, and a kept `--take-over-incarnation` belongs to one registration.
- **Also.** The file's reader split the whole text into words, so a comment would have become arguments. It now follows systemd's syntax.
  `--rack "Row A"` is refused before an id is reserved.
- **Limit.** A machine whose `/etc/kobalt` is lost has no options to keep.
- **Tests.** `test_rejoin_of_a_monitor_keeps_its_added_options`, `service_test.cc`.
