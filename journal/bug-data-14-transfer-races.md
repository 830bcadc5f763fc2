# DATA-14: files that change during a transfer

Found by an independent audit of the code against its promises, run by a model.

**Symptom.** An image that was truncated during its import became zeros. Of two exports to one path, one replaced the other.

**Cause.** Short reads counted as holes, and the final rename replaced its target.

**Fix.** An import fails if its file changes, and an export never replaces a file with content.

**The first reproduction** of the truncation slows the import by pausing two of three servers, which leaves no commit quorum to create the
volume. With two of five paused, the same script passes: the import fails with "changed while it was read". The test pauses the monitor.

**Test.** `test_image_that_changes_during_its_import_is_refused`, `test_second_export_to_one_path_fails`.
