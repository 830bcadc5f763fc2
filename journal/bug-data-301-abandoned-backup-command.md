# DATA-301: a monitor executed backup commands of a closed connection

- **Found by** an independent test of the management API, run by a model.
- **Symptom.** A paused follower resumed, and deleted a later policy of the name in a request that had timed out. Backups stopped, with health `ok`.
- **Cause.** Only requests with a `known_sequence` passed the guard for closed connections, and `BackupCommand` has none.
- **Fix.** The guard also precedes `kChangeBackups`.
- **What remains.** Policies have no sequence. A monitor that is paused between the guard and its system call can still send one late command.
- **Test.** `test_abandoned_deletion_spares_a_later_policy`.
