# DATA-360 to DATA-363: further fields that a recovery rewound

- **Found by** a model that gave each stored field a rule for `test_recovery_rules.py`. They were shown in unit tests, not on a running cluster.
- **Cause.** A recovery kept every field that no feature had thought of.

| Id | What an outdated state brought back | Fix | Test of `OutdatedRecoveryTest` |
|---|---|---|---|
| DATA-360 | The ids of audit entries, which the docs tell operators to deduplicate by. Even a recovery without a loss lacks some events. | Ids continue 2^20 higher. | `AuditIdsAreNotIssuedAgain` |
| DATA-361 | A backup policy that kept fewer backups, a cancelled deletion, or a restore that had completed. | Policies keep every backup until they are created again, and open jobs fail without a cleanup. | `NoBackupIsDeletedOnOutdatedOrders` |
| DATA-362 | The confirmation that a server or disk is lost, although it had returned. Replicas then did not wait for its writes. | The recovery withdraws it. | `ConfirmedLossMustBeConfirmedAgain` |
| DATA-363 | A deleted snapshot, through a later archive that still had it. | The lost deletions are repeated after each adoption. | `DeletionAlsoAppliesToSnapshotOfLaterArchive` |

- **Also.** The lost range began after the changes that the recovery itself had added to the archive, so an archive that was one change later was never adopted.
- **Left as they are.** A drain or removal that a lost change had cancelled runs again; it moves the data first. Limits and maintenance marks return to older values.
- **The check.** That test walks the descriptors from `StateChange`, and fails for a field without a rule, or a rule without a field.
