# HANG-250: a backup never ended if its base was over 1,024 rollbacks away

- **Found by:** An independent test of the catalog, run by a model.
- **Symptom:** Two branches have 520 nested rollbacks each, within the limit of 1,023. The incremental backup from one to the other stays at 0 bytes,
  without an error or a log line.
- **Cause:** The layers in which the two differ form over 1,024 ranges, which no server decodes.
- **Fix:** The job sees that in the reply to its attach, and continues without that base.
- **Options:** Joining adjacent ranges looked sufficient, since the changes may be a superset. But the gaps are discarded layers, and a server refuses
  a read that includes one. Reading the two branches separately needs a new kind of attach.
- **Cost:** That one backup sends all of the volume's own data.
- **Test:** `test_backup_ends_after_1040_rollbacks`, in `.ci/run full`.
