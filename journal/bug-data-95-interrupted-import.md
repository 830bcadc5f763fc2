# DATA-95: an interrupted import left a mixture

**Symptom.** After an interrupted delta import, the volume held blocks of two snapshots and attached without a warning.
A killed raw import left a partial volume that did the same.

**Fix.** `monitor/catalog/imports.h`. A delta import writes to a layer of its own, which the leader discards when the
attachment ends without a commit. A volume that is created for an import admits only the importer until the commit.

**Options.** A rollback by the command does not survive SIGKILL. A mark that only refuses attachments leaves a standby
without a usable copy. A visible temporary snapshot needs a name and counts towards the limit.

**Wrong guess.** The holder's `settings_revision` does not show that it writes to the new layer, because it defers the
change while a server is unfenced. The import waits for `settled_layer`, as a snapshot does.

**Cost.** Old and new blocks need space together. Each abort uses one of a volume's 1,023 nested rollbacks.

**Tests.** `tests/cluster/test_atomic_imports.py`.

**Before an upgrade is finalized,** the catalog cannot hold an import's state, and a warning was no fix. Refusing delta files then would stop a standby's nightly
import for the whole upgrade. So the importer takes the snapshot `kobalt-incomplete-import`, which 0.2.0 understands, and deletes it after its last write.
It rolls back to it after a failure, and upgraded monitors refuse attaches and snapshots while it exists.
