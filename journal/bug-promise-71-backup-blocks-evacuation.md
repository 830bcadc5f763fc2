# PROMISE-71: a backup job made an evacuation's attach fail

- **Found by:** An independent test of reported suspicions, run by a model.
- **Symptom:** A hypervisor and a server die, and the Cinder driver detaches a volume of 1 TiB. A backup job attaches it for about 4 s, during which
  the attach on the new hypervisor fails.
- **Cause:** The snapshot of a volume that was not detached cleanly needs a holder to complete it, so the job becomes one. The leader treated it like
  a guest. A deletion, a trashing and a rollback were refused in the same way.
- **Fix:** `displace_backup_job` detaches the job before each of these commands, and before a migrating attach. The next holder completes the
  snapshot. `wait_for_holder` continues after it was displaced or came second, and attaches again if the volume becomes free.
- **Options:** An attach that waits for the job would wait as long as a stalled partition or a dead worker. A fence, as by `--force`, was the first
  plan. It makes the job an attachment "that may still run", which every quorum must refuse: with two servers down, the attach after `detach --force
  --machine-is-off` would then fail. The job acknowledges no write and reads for nobody, so its attachment ends like the unclean detach that a later
  job already sends for a stopped one. That also spares the wait for its lease.
- **Cost:** A command that is then refused for another reason has still displaced the job, which starts its sweep again. `snapshot create` on such a
  volume is an ordinary holder, as before.
- **Tests:** `test_attach_displaces_a_job`, `test_deletion_displaces_a_job` and `BackupSchedulerTest.AttachDisplacesAJobWithoutATakeover`.
