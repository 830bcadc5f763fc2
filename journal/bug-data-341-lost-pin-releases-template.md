# DATA-341: a template was released if the target had lost a pin

Found by a model, while it fixed [DATA-340](bug-data-340-missing-pins-release-template.md).

**Symptom.** The target lost the pin of one clone's backup, and all other backups with that template were then deleted. The template went, and that backup no longer restored.

**Cause.** Pins were the only index of a template's users.

**Fix.** Once a template has no pin, its release reads the other record of a use, `.begin`. It skips the backups that are older than the template, and those with a pin
of another one. This replaces the rule of DATA-340, so the last user's deletion frees the template even if its pin was lost. A lost pin is not written again: beside a deletion, it could outlive its backup.

**Cost.** The deletion of a template's last user lists the whole target, and reads one object for each later backup that is no clone's: up to 420,000 for 60,000 volumes
with seven backups. That was not measured. Other deletions do not.

**Test.** `test_deletion_keeps_a_template_whose_other_pin_was_lost`.
