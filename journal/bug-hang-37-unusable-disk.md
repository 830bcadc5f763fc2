# HANG-37: one unusable disk disturbed its whole server

Found by independent tests of the store and of bad input, run by models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A blank disk that refuses writes caused a new epoch every 5 s. | The server registered again even if the format had failed. | It registers only if its disks have changed. | The scenario `keep_incarnation_with_unwritable_disk` |
| A disk path that is not UTF-8 made the monitors refuse every heartbeat. | The path went into protocol buffer strings. | `Disk` escapes its path, and replaces invalid bytes in its errors. | `test_disk_path_that_is_not_utf8_is_reported` |
| After the redesign of offline disks, a disk that was dead at its server's start left two copies for `rebuild_delay`, where 0.1.0 waited 30 s. | It counted like a disk that fails while it serves. | It is rebuilt after 30 s. It stays registered until the new copies are filled. | `test_disk_that_is_missing_at_the_start_is_rebuilt_before_the_rebuild_delay` |

The last fix costs a rebuild if a disk appears over 30 s late.
