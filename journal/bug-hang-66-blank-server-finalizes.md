# HANG-66: a blank server made `cluster recover` finalize an upgrade

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** During an upgrade, an upgraded server with blank disks registered in a wiped etcd. The recovery then failed, or
  finalized the upgrade, after which every server of 0.1.0 exited.
- **Cause:** A wiped etcd starts finalized, so the server stored a commit id, which the recovery took for that of the finalizing commit.
- **Fix:** Only the commit id of a server with one of the archive's disks counts. The blank server counts as having lost its disks.
  Its id does not mark the recovered state as stale, and it is refused until its disks, which have the new format, are wiped or
  the upgrade is finalized.
- **Test:** `test_blank_server_does_not_finalize_the_upgrade`.
