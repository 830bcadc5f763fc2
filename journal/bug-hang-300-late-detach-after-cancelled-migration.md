# HANG-300: a late detach took the guest's only attachment after its migration was cancelled

- **Found by** an independent test of the management API, run by a model.
- **Symptom.** The detach from the source got 503, and the caller cancelled the migration. Its repetition then ended the source's export. So did a paused source that resumed and read the first copy.
- **Cause.** A repetition skipped the check of the sequence, because the first copy may have changed the volume. The gateway compared the sequence only with the start of its own export.
- **Fix.** The first copy records the volume's gateways, and a repetition gets 412 if they differ. The command names the migration's other gateway, and the source refuses it once that has left.
- **Rejected.** Refusing after any later command would end every detach that waits for a gateway's restart, which is such a command.
- **Test.** `test_late_detach_spares_the_source_of_a_cancelled_migration`.
