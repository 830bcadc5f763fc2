# PROMISE-70: the remedy of a lost commit quorum fenced every running guest

- **Found by** an independent test of operations, run by a model.
- **Symptom.** Half of the servers and the leader failed, and no partition stalled. The command that status printed fenced every guest, and exited with 1.
- **Cause.** A leader that has had no quorum cannot prove that etcd is current, so its override is a recovery from an outdated state. The command line confirmed
  that without asking, and no text named the effect.
- **Fix.** Status and the dry run name the effect. If a volume is attached and no partition is stalled, the command needs `--from-outdated-archive`. An override
  alone exits with 0.
- **Why not always.** Every volume is spread over all partitions, so with a stalled one the guests have stopped already, and the released command keeps working.
- **Why the fence stays.** The missing half may have committed a forced attach that a restored etcd lacks, and the running half cannot tell.
- **Test.** `test_override_that_would_fence_running_guests_needs_its_own_option`.
