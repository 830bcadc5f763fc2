# SEC-30: an outdated recovery undid revocations

- **Found by** an independent test of operations, run by a model.
- **Symptom.** A revoked API token and a revoked gateway worked again, also after servers with later archives had returned.
- **Cause.** The recovery distrusted only volumes and the recovery key, and took only volumes from a later archive.
- **Fix.** The recovery revokes every token. A later archive brings none back, since a still later one may be lost. Its revocations of gateways are taken over.
  The command journals order two revocations of one name; if they cannot, neither credential is exempt.
- **SEC-60,** found while fixing this: the grants and attachment records of snapshots survived, so a gateway that had been revoked or detached could read them.
  They now end, like those of volumes.
- **Cost.** Tokens must be created again, and snapshots attached again.
- **Limit.** If every later archive is lost, nothing records that a gateway was revoked. It has no grant then, but would get one from an attach to its name, and new
  keys from a rotation. The state lists no credentials, so the only way to fail closed is to refuse every gateway until each is admitted by its id. That was
  not built; the command tells the operator to repeat recent revocations.
- **Tests.** `test_revocations_outlast_the_recovery`, and `LaterArchiveReplacesOlderExemption`, `LaterArchiveKeepsRevocationFromAfterRecovery` and `SnapshotGrantsEnd`
  of `OutdatedRecoveryTest`.
  `tests/known_bugs/test_outdated_recovery_bugs.py` shows what remains.
