# DATA-88: another volume's snapshot took an address from before finalization

- **Found by:** an independent test of the latest fixes, run by a model.
- **Symptom:** A snapshot was attached before finalization, and its upgraded gateway stopped before or just after it. The volume was renamed,
  and its name reused. An attach of that name during the gateway's start then took the first snapshot's address, whose reader got the other
  volume's data. The restoration never completed, also after another restart.
- **Cause:** The saved export has a snapshot layer but no access token yet. `ExportRestorer::has_legacy_snapshot`, the check of
  [DATA-85](bug-data-85-reused-snapshot-name.md), skipped it, while `LinuxHost::load_export` gives its address to any snapshot of that name.
- **Fix:** That check covers every saved snapshot without an access token, at no further cost.
- **Test:** `test_attach_during_a_restart_takes_no_legacy_snapshot_address`.
