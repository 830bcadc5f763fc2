# SEC-31: the conversion skipped a disk at a path that had once been removed

- **Found by** an independent test of operations, run by a model.
- **Cause.** A registered disk served at an unlisted path. When it was released, its server dropped it instead of erasing it.
- **Fix.** The path of a disk that serves, and is not being removed, is listed again.
- **Test.** `test_disk_at_a_removed_path_is_converted`.
