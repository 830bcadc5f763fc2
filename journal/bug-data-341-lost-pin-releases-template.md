# DATA-341: a template is released if the target has lost a pin (open)

Found by a model, while it fixed [DATA-340](bug-data-340-missing-pins-release-template.md).

**Symptom.** The target loses the pin of one clone's backup, and all other backups with that template are then deleted. The template goes, and that backup no longer restores.

**Cause.** Pins are the only index of a template's users.

**Why it is open.** The other record of a use is `.begin`, so a release would read that of every backup in the target: 420,000 requests for 60,000 volumes with seven backups.
That was not built. As with any lost object, `verify` names the pin, and the volume's next job stores a backup that restores.

**Test.** `tests/known_bugs/test_backup_bugs.py`.
