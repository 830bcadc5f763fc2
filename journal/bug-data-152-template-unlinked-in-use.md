# DATA-152: a backup could lose its template, or be deleted after its success

- **Found by** an independent test of the fix of HANG-125, run by a model. No release had the bug.
- **How it showed.** In the unit tests' interleavings, a clone's backup had reported a success, and its restore failed with a missing pack.
- **Cause.** Other processes rely on a backup as soon as it has a manifest: a clone's job uses a template without the origin's lock, and a
  job's next attempt reports the backup of an earlier one. Two paths deleted `.begin` after that.

| Path | Needs |
|---|---|
| A writer whose last check failed unlinked its backup, whatever its pins. | A failed request after the manifest, or a late abort |
| An abort on a full target announced itself only by deleting `.permit`, which only the writer read. | A paused abort and a writer that still runs, and room that returns meanwhile |

- **Fix.** The permit now remains after a success. Every unlink deletes it before it evaluates its condition, and every process that relies
  on a backup reads it. A failed writer keeps a complete backup, and releases a template only if it has no pin. No step needs a tombstone any
  more, so a full bucket also releases an unused template.
- **Not chosen.** Taking the origin's lock for each use does not stop a paused process. Requiring the tombstone again restores HANG-125.
- **Cost.** One empty object per backup. A job whose backup was aborted just as it became complete may leave two backups of one snapshot.
- **Tests.** `BackupLifecycleTest.FailingWriterKeeps*`, `AbortOnAFullTargetKeepsATemplateThatIsInUse`, `FullTargetReleasesAnUnusedTemplate`,
  and `spec/backup_permit.pml`.
