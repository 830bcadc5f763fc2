# HANG-108: after a recovery, a start without the first disk failed intact copies

- **Found by:** An independent test of the recovery's fixes, run by a model.
- **Symptom:** After `cluster recover` and later moves, two servers started 5 s before their first disks appeared. 7 of 64 partitions stalled
  until `accept-loss`. No release had the bug.
- **Cause:** The second fix of [DATA-75](bug-data-75-recovery-with-outdated-map.md) saved the epoch and the partitions that a server has left only
  on its first disk. A start from another disk's older record saw the recovery again, and failed the partitions that it had joined since.
- **Fix:** Every disk's record is saved when those partitions change, and after a recovery.
- **Cost:** During moves, one more write per disk and epoch.
- **Test:** `test_late_first_disks_fail_no_copy_after_a_recovery`.
