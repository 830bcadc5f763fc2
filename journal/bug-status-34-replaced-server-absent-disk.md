# STATUS-34: `ok-to-stop` refused because of a replaced server's absent disk

- **Found by:** An independent test of the servers' fixes, run by a model.
- **Symptom:** During an upgrade, the check of a rack failed for good, although that server held no partition. No release had the bug.
- **Cause:** The check of [DATA-78](bug-data-78-going-back-with-absent-disk.md) read the last heartbeat, which a dead server keeps.
- **Fix:** It skips a server without partitions.
- **Test:** `test_absent_disk_of_a_replaced_server_prevents_no_stop`.
