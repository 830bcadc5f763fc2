# DATA-450: the deletion log and the quarantine had the same volume id

- **Found by** an independent test of backups, run by a model. No release has it.
- **Symptom.** `damage clear-quarantine` erased the deletion log of every disk, so a recovery from an outdated archive listed a deleted snapshot again (DATA-228).
  A log of over 4 KiB also appeared as a quarantined block, after which every restart of a server counted as an alteration and failed running delta imports.
- **Cause.** Two headers each counted their reserved ids down from the highest one.
- **Fix.** One enumeration, in `storage/reserved_volumes.h`, has them all. The log's slots have moved.
- **Test.** `test_deletion_log_is_not_in_the_quarantine`.
