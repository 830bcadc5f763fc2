# PROMISE-80: a template becomes its origin's base, or is never freed (open)

- **Found by:** An independent test of backups, run by a model.
- **Symptom:** After a clone's first backup, the next backup of its unchanged origin of 64 MiB uploads 64 MiB. A template stays in the target for good
  if its clone is deleted during the upload, or if a foreign file lies below its `pins/`.
- **Cause, by reading:** `admin/backup/snapshot_uploader.cc` takes the latest usable backup as the base, not the one with the closest snapshot. It
  also stores a template before any pin, and no cleanup releases it. `backup/backup_lifecycle.cc` takes any key for a pin.
- **Fix:** None has been tried.
- **Test:** `test_backup_of_a_clone_keeps_the_base_of_its_origin`, an expected failure. It shows the first form.
