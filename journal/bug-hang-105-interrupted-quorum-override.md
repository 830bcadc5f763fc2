# HANG-105: a leader's crash during `accept-loss` made an intact etcd count as wiped

- **Found by** an independent test of salvages under faults, run by a model.
- **How it showed.** The leader crashed within the 4 s in which `accept-loss` overrides the commit quorum. The monitors then refused
  every request. If all witnesses were lost, `cluster recover` had no archive, and no command ended the refusal.
- **Cause.** The servers stored the new commit id before etcd did, so the next leader found an id outside its history.
- **Fix.** The leader writes the new state before the exchange, with previous sets that can have no quorum, and again afterwards with
  the new voters. The check for a stale etcd is unchanged, and a backup from between the two writes can commit nothing.
  `cluster recover` has the old order but not the bug: etcd is already marked as stale, and the exchange leaves the archives intact.
- **Cost.** One more write of the state. An interrupted override must be repeated even if the missing servers return; the status says so.
- **Test.** The scenarios `restart_monitors_during_override`, `restart_monitors_during_recovery` and
  `restore_etcd_to_unfinished_override`.
