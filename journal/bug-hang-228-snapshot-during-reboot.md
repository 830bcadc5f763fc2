# HANG-228: a snapshot command during a crashed machine's reboot stalls the volume (open)

- **Found by.** An independent test of replication and the servers, run by a model.
- **Symptom.** One server is down, and the machine of a second crashes. Before it returns, a snapshot of an attached volume is created or deleted. The volume's
  chunks on both servers then wait, while a volume without such a command serves. A snapshot group and a clone of the volume have the same effect.
- **Cause, by reading.** A holder can verify a rebooted server's copies only if it attached before the crash. `src/server/holder_reports.cc` takes the volume's
  latest revision for that of the attach, and each snapshot command raises it above the disk's settled revision.
- **Fix.** None has been tried.
- **Test.** `test_holder_keeps_serving_after_a_snapshot_during_a_reboot` in `tests/known_bugs/test_machine_restart_bugs.py`.
