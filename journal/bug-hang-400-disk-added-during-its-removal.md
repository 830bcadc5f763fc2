# HANG-400: `disk add` directly after `disk remove` times out (open)

- **Found by** an independent test of disk replacements, run by a model. Release 0.3.0 has it too.
- **Symptom.** As soon as `disk list` no longer has a removed disk, `disk add` of its path is accepted. The command then says that it waits for a missing disk,
  and fails after a minute. A second `disk add` works, and so does one after `kobalt wait --healthy`. No data is lost.
- **Probable cause,** from the code: the removal's directive still exists, so `DiskController::apply_directives` drops the path again. No fix was tried.
- **Test.** `tests/known_bugs/test_disk_addition_bugs.py`.
