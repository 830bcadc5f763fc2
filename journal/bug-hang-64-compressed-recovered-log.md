# HANG-64: monitors of 0.1.0 could not read a recovered log

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** After `cluster recover` during an unfinalized upgrade, a monitor of 0.1.0 kept claiming the log and failing to read
  it, so no monitor led.
- **Cause:** A wiped etcd starts finalized, with compressed pages. The recovery lowered the schema version and kept compressing.
- **Fix:** A snapshot of the previous schema is written uncompressed, and its last transaction ends the compression.
- **Test:** `test_previous_monitor_leads_after_a_recovery`.
