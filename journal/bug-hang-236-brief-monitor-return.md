# HANG-236: a monitor that returns and fails again stops volumes that served without it (open)

- **Found by.** An independent test of the gateway and its clients, run by a model.
- **Symptom.** A gateway serves 100 volumes after a restart without monitors. The monitor returns, and is killed within the milliseconds in which the gateway
  attaches them again. Then 59 to 100 volumes serve nothing. If it is killed 5 s later, all serve.
- **Cause, by reading.** `SharedVolume` hands each continued attachment over to itself, all at the same time. Each one detaches and erases its checkpoint before
  its next attach, which needs the monitors. [HANG-19](bug-hang-19-migration-failures.md) is the same gap in a migration.
- **Fix.** None has been tried.
- **Test.** `test_volumes_keep_serving_if_the_monitor_returns_and_fails_again` in `tests/known_bugs/test_resumption_bugs.py`. It is not strict, because the kill
  can miss the interval.
