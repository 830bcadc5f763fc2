# PROMISE-80: a template became its origin's base, or was never freed

- **Found by:** An independent test of backups, run by a model.
- **Symptom:** After a clone's first backup, the next backup of its unchanged origin of 64 MiB uploads 64 MiB. A template stays in the target for good
  if its clone is deleted during the upload, or if a foreign file lies below its `pins/`.
- **Cause:** The base was the latest usable backup, which may be of an old snapshot: a template, or `backup create vm@old`. A template is stored
  before its first pin, and only the deletion of a pin released it. Any key below `pins/` counted as a pin.
- **Fix:** The base is the backup whose snapshot's id is closest, and the search ends once no snapshot is closer. A job releases the templates that it
  has stored when it ends. A failed one also finds those of its earlier attempts by the job id in their manifests. Keys that are not `TEMPLATE_ID/ID`
  are ignored.
- **A similar case:** If the origin was deleted during the upload, the aborted template's packs stayed, since nothing collects that family
  again. The job now does.
- **Pending templates:** If a worker dies during the upload and the clone is deleted too, no job knows the origin, and there is no manifest. The
  first version locked the volume's origins and aborted whatever was pending there, which missed this case. A template's permit now has its
  job's id. Release 0.3.0 checks only that a permit exists.
- **Tests:** `test_backup_bases.py`, and `test_cancellation_cleans_up_after_a_dead_worker`.
