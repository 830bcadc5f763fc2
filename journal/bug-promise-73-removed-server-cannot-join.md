# PROMISE-73: a removed server's machine could not join again

- **Found by** an independent test as a first-time operator, run by a model.
- **Symptom.** After `server remove` and `disk erase`, the join failed because the removed server's service used its address and disks. Neither the
  message nor the manual named the remedy.
- **Cause.** Nothing deleted a removed server's service file, and the join counted every file.
- **Fix.** If the monitors confirm that the conflicting server was removed, the join disables its unit and deletes its file. Otherwise the error names both steps.
- **Rejected.** Absence from the map is no proof: a server that has joined and not started is absent too. Nor is `kPermissionDenied` alone, which a
  retired credential also gets, so the check first fetches the map.
- **Tests.** `test_machine_of_a_removed_server_joins_again`, and `test_documented_deployment_serves_a_volume` under systemd.
