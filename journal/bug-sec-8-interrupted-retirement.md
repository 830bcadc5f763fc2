# SEC-8: an interrupted retirement left a leaked credential valid

- **Found by** an independent test of credentials, run by a model.
- **How it showed.** `credential retire` missed the monitors and exited 0, and a repetition was refused. The next rotation
  gave the leaked credential the new keys.
- **Cause.** The authority dropped the version before the announcement, whose failure was only a warning. Each rotation
  cleared the excluded ids.
- **Fix.** A failed announcement is an error, a repetition announces again, and excluded ids stay excluded.
- **Test.** `test_interrupted_retirement_is_repeated`.
- **Cost.** `retire --force` exits 1 if no monitor answers.
