# DATA-69: under monitors of 0.1.0, a server gave up the only good copy

- **Found by:** An independent test of earlier fixes, run by a model.
- **Symptom:** One replica had missed writes, the second had them damaged, and the third's disk was 45 s late. Its server released that
  disk, and the blocks stayed unreadable after it returned.
- **Cause:** A fix of [HANG-42](bug-hang-42-previous-monitors.md) required only that no partition was stalled. The status of 0.1.0 does
  not show whether the other two replicas are complete.
- **Fix:** That fix is undone, so a server releases a disk only on the order of upgraded monitors.
- **Test:** The expected failure of HANG-42 shows that the disk is not released.
