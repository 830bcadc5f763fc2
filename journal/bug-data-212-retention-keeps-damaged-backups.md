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

**First attempt.** It counted only missing objects and frames that do not decrypt. An independent review, run by a model, flipped a bit below MinIO, which has checksums and
then aborts the request. `verify` failed with `unavailable` and recorded nothing, and the next backup shared the pack and did not restore. The first guide even advised `verify` only for storage without checksums.

Now `PackCheckingStore` reports a pack as damaged if its read fails twice, and another pack is readable after each failure. One failure and one probe are not enough, because an outage may end between them.
The probe is a pack, since an outage may spare the small objects. The whole pack counts as lost: a restore's request spans the unused bytes between two frames, and each failed read takes 6 s on S3.
So a backup that needs only a readable part of the pack is unlisted although it restores, and a policy now reads the successor of a damaged backup too before it deletes that.
Heavy throttling, or an outage of a part of the storage, can still look like damage, and unlists a backup until its next check. A queued restore survived those in 0.3.0, so only its last attempt concludes damage from `unavailable`.
A read during an outage now fails after 12 s instead of 6 s.
Tests: `test_backup_read_errors.py` and `PackCheckingStoreTest`.

**An unreadable template manifest.** The check of a clone's template failed every later backup while the target did not send that manifest, which an independent test showed.
No restore reads it, so the check now passes (`test_unreadable_manifest_of_a_template_does_not_stop_its_clones`).
