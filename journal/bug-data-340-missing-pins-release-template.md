# DATA-340: a deletion destroyed a template whose pins were missing

Found by a model, while it read the other uses of a missing directory for [DATA-213](bug-data-213-unmounted-backup-directory.md).

**Symptom.** With `pins/` missing, deleting one clone's backup deleted the template. The other clones' backups stayed listed, and did not restore.

**Cause.** An empty listing of pins was the only proof that a template was unused.

**Fix.** A complete backup always has its pin. If that is missing, its deletion does not release the template.

**Cost.** A template whose last pin was lost is never freed. The fix of [DATA-341](bug-data-341-lost-pin-releases-template.md) replaced this rule, and has no such cost.

**Test.** `test_deletion_keeps_a_template_whose_pins_are_missing`.
