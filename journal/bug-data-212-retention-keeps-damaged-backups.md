# DATA-212: a policy replaced intact backups with damaged ones

Found by an independent test of backups, run by a model.

**Symptom.** After the target had lost one pack, a policy kept three backups of which none restored, also after `verify` had named the pack.
After a bucket's expiry rule had deleted an index pack, backups of an idle volume succeeded and did not restore, and all failed after a write.

**Cause.** A job read only its base's manifest. Retention counted manifests. Nothing remembered what `verify` had found.

**Fix.** A job checks its backup before the manifest, and starts again with the lost blocks, or without that base or template. Damaged backups are not listed and do not
count. A policy reads the data that replaces a backup before it deletes that. [The options and the cost](backup-integrity.md).

**Tests.** `test_backup_damage.py`, the first two tests of `test_backup_retention.py`, `test_backup_random_faults.py`, and `spec/backup_retention.pml`.

**What failed.** The random test first had a policy for an image and one for its clone. It steps a job by holding its key file, so the image's
waiting job kept the lock that the clone needed to store the template. That was the test's deadlock, and it now uses two unrelated volumes.
