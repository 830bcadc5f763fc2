# HANG-238: with a full runtime directory a restarted gateway serves nothing, and health is `ok` (open)

- **Found by.** An independent test of the system's limits, run by a model.
- **Symptom.** The tmpfs of `runtime_directory` is full, and a gateway restarts. It logs "cannot resume" and serves no volume until there is space, while
  `status` has no finding and `gateway list` shows it `up`. The gateway also leaks space there: each deleted volume that was detached under a connected client
  leaves a file of 4 KiB until the next reboot.
- **Cause, by reading.** `Export::start_serving` must rewrite the state file before it listens, and `ExportReconciler::record_result` only logs the failure, so
  the monitors do not learn of it. `Export::discard_state` keeps a file whose ledger has a client, and nothing removes it after the volume's deletion.
- **Fix.** None has been tried.
- **Test.** `test_gateway_with_a_full_runtime_directory_serves_or_is_reported` and `test_deleted_volume_leaves_no_state_file` in
  `tests/known_bugs/test_resumption_bugs.py`.
