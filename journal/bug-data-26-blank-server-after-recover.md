# DATA-26: a blank server voted after `cluster recover`

- **Found by:** An independent test of replication, run by a model.
- **Symptom:** A server with a blank disk registered in a wiped etcd. After the recovery, acknowledged writes reverted
  or read as zeros, with health `ok`.
- **Cause:** The server had incarnation 1 in both states, so it kept running, and joined its old rows as a complete
  replica. With a higher incarnation, the recovery even adopted its disk.
- **Fix:** The recovery raises the incarnation of each server that has none of the archive's disks, or has not reported.
  Such a server exits when it sees the map, and its next start follows rule R10. Blank servers also form a cluster of
  their own in the wiped etcd, so an archive that ends at a commit unknown to etcd now outranks one with a higher
  sequence.
- **Tests:** `StateRecoveryTest.ServerWithForeignDiskMustRegisterAgain`, `SilentServerMustRegisterAgain` and
  `ArchiveOfClusterInWipedEtcdLosesDespiteHigherSequence`.
- **Cost:** A running server that cannot reach the monitors during a recovery restarts once.
- **Before an upgrade is finalized,** a higher incarnation makes release 0.1.0 erase its disks. So a silent server gets one
  only if the wiped etcd has it with the archive's incarnation and none of the archive's disks
  (`SilentBlankServerMustRegisterAgainBeforeFinalization`). That record is missing if etcd is wiped a second time.
