# HANG-229: a clean shutdown counts as a crash

- **Found by.** An independent test of replication and the servers, run by a model.
- **Symptom.** A machine is shut down cleanly, and another server is dead when it boots. Their common partitions wait, and status asks for
  `--confirm-data-loss`, although no write is at risk. This happens if the server had a dead disk (3 of 42 reads), if a disk appears only after the server's
  start (6 of 48), or if the monitors were stopped first (33 of 48).
- **Cause.** One flag per server was the only proof of a clean shutdown. The partitions of an offline disk count as recovering, so the server reported no stop.
  The first registration consumed the flag, and a late disk joined the second. Without a monitor, nothing recorded the stop.
- **Fix.** The monitors record the stop of each disk, also during a recovery, and keep it until the disk is registered as open. A disk whose volumes had all been
  detached cleanly needs no such record, so gateways that stop before the monitors leave nothing to wait for. See [the design](writes-at-risk.md).
- **What remains.** A volume that is still attached when the monitors stop, and whose gateway then ends too, waits as after a power cut. Safety needs that: the
  design has the counterexample.
- **A near miss.** The monitors granted a retraction (R15) without a commit if a registration was pending, because that consumed the stop. It does not consume
  the stop of an absent disk, so a retraction now names its disks.
- **Tests.** `tests/cluster/test_machine_restarts.py` has one for each of the three, and the simulator has `shut_down_with_absent_disk`, `boot_with_late_disk` and
  `shut_down_servers_after_monitors`. `await_server_after_*` check that no stop or detach hides a lost write.
