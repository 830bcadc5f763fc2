# DATA-222: a backup with altered content was listed as intact

Found by a design review, and reproduced by an independent test of backups, both run by a model.

**Symptom.** A loss was accepted during an upload, and the target failed after the manifest. That backup stayed listed without `is_altered`.

**Cause.** The job read the snapshot's mark only after the manifest, and only after a success. It took a failed listing, or a missing snapshot, for an unaltered one.

**Fix.** It reads the mark after the last data and before the manifest, for the base's snapshot too. An error or a missing snapshot aborts the backup.

**Cost.** If a clone's origin is hidden or trashed during its template's upload, the clone sends that data again.

**Test.** `test_backup_that_a_loss_has_altered_is_never_listed_as_intact`.
