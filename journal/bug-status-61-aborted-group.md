# STATUS-61: an aborted group reported success after a rename

- **Found by** an independent test of the catalog, run by a model.
- **Symptom.** `snapshot create root@s data@s` printed "Created" although the leader had aborted it, if `root` was renamed meanwhile.
- **Cause.** The command searched the audit log by name. It also took any group with these names for its own.
- **Fix.** It resolves the volumes once, and compares the group's id with its token. In the log it finds its own creation by the volume's and the group's
  id, and reads that snapshot's next entry. With `--may-exist`, another group counts only if it is there before and after the wait.
- **Cost.** One query per volume.
- **Test.** `test_aborted_group_fails_although_its_first_volume_was_renamed`.
