# HANG-82: `credential retire` locked out a silent hypervisor

- **Found by** an independent test of credentials, run by a model.
- **How it showed.** A gateway was paused during a change of the leader and a rotation. `retire` gave no warning, and the
  guests hung.
- **Cause.** The list of machines is in the leader's memory, so it lacks those that have been silent since the election.
- **Fix.** Without `--force`, `retire` refuses while the catalog names a silent holder that has not reported the new version.
  A server or monitor that is down still needs `credential install`, as documented, and a new leader cannot name it in the
  warning.
- **Test.** `test_retirement_spares_a_holder_that_the_leader_has_not_heard`.
- **Cost.** A dead hypervisor that still holds volumes needs `--force`.
