# SEC-7: a snapshot's grant outlasted its detach

**Found by** an independent test of guards and bad input, run by a model.

**Symptom.** A restricted gateway's snapshot was detached while its volume was in the trash. After the restore, the
gateway could attach and read it with its own credential.

**Cause.** The monitors looked the snapshot up by a name that the trash had freed, and the command took that for the
absence of a grant.

**Fix.** A grant records the name of its attach. A detach of that name, or an attach of its next bearer, also ends the
grants on trashed volumes, as the gateway ends those exports.

**Cost.** Both commands scan the trash. `AccessGrant` has a new field.

**Test.** `test_snapshot_grant_ends_while_its_volume_is_in_the_trash`.
