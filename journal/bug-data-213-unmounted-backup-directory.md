# DATA-213: backups succeeded while their directory was unmounted

Found by an independent test of backups, run by a model.

**Symptom.** A job wrote below the bare mount point and reported a success. If the directory returned during the upload, the backup was listed and lacked packs.

**Cause.** The store created any missing ancestor by path, and listed a missing directory as empty. Only the job's start read `repository`.

**Fix.** Each request opens the directory, compares `repository`, and works relative to that descriptor. Otherwise it fails with `unavailable`, so that a queued job
is repeated. A dangling link and a failed `stat` in a listing are errors. Every job also checks its packs and `repository` before the manifest.

| Option | Problem |
|---|---|
| One descriptor for the whole job | `umount` fails while a job runs, and a lazy one or an emptied directory goes unnoticed. |
| Compare the device and the inode | A remount changes them, and two disks that take turns at one mount point may have the same. |

**Cost.** About ten more system calls per request.

**Tests.** `test_job_writes_nothing_below_a_bare_mount_point` and `test_dangling_link_is_no_empty_directory`.
