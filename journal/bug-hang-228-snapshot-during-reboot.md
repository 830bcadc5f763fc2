# HANG-228: a snapshot command during a crashed machine's reboot stalls the volume

- **Found by.** An independent test of replication and the servers, run by a model. The simulator's [judge of waits](bug-ci-7-needless-waits.md) finds it too.
- **Symptom.** One server is down, and the machine of a second crashes. Before it returns, a snapshot of an attached volume is created or deleted. The volume's
  chunks on both servers then wait, while a volume without such a command serves. A snapshot group and a clone of the volume have the same effect.
- **Cause.** A holder can verify a rebooted server's copies only if the earlier attachments had ended before the crash. The server took the volume's latest
  revision for that of the attach, and each snapshot, backup or change of a grant raises it.
- **Fix.** The monitors store the revision by which the earlier attachments had ended, and send it in the generation table. `ChangeDraft::put_volume` sets it, so
  no command can forget it. See [the design](writes-at-risk.md).
- **Cost.** About 10 bytes per volume in etcd and in each update, and 16 on each server. It needs a finalized upgrade, except for a volume's first holder.
- **Tests.** `test_holder_keeps_serving_after_a_snapshot_during_a_reboot`, and the scenario `verify_volume_after_snapshot_during_reboot`, which detects the
  mutation `r10_snapshot_ends_verification`.
