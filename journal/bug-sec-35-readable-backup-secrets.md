# SEC-35: a backup key and S3 credentials that every user could read were accepted

Found by an independent test of the user documentation, run by a model.

**Cause.** They were read with `read_text_file`, unlike the other secrets.

**Fix.** `read_private_file`, whose error names the `chmod`. The tests' own MinIO credentials had mode 0644.

**Cost.** After the upgrade, the jobs of a target with such a file fail until its mode is changed.

**Test.** `test_secret_files_must_be_private`.
