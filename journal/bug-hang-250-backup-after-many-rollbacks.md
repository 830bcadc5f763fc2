# HANG-250: a backup never ends if its base is over 1,024 rollbacks away (open)

- **Found by:** An independent test of the catalog, run by a model.
- **Symptom:** Two branches have 520 nested rollbacks each, within the limit of 1,023. The incremental backup from one to the other stays at 0 bytes,
  without an error or a log line.
- **Cause, by reading:** `monitor/catalog/snapshots.cc` returns the layers in which the two differ as over 1,024 ranges, which
  `protocol/messages/block_messages.cc` does not decode.
- **Fix:** None has been tried.
- **Test:** `test_backup_ends_after_1040_rollbacks`, an expected failure. It runs only in `.ci/run full`.
