# PROMISE-71: a backup job makes an evacuation's attach fail (open)

- **Found by:** An independent test of reported suspicions, run by a model.
- **Symptom:** A hypervisor and a server die, and the Cinder driver detaches a volume of 1 TiB. A backup job attaches it for about 4 s, during which
  the attach on the new hypervisor fails.
- **Cause, by reading:** To complete its snapshot, `admin/backup/backup_creation.cc` becomes the holder. An attach neither waits for it nor displaces
  it, and the driver takes any other holder for a migration.
- **Fix:** None has been tried.
- **Test:** `test_backup_job_does_not_fail_the_attach_of_an_evacuation`, an expected failure. It prolongs the job's attachment with a stalled
  partition.
