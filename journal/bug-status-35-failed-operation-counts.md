# STATUS-35: `ok-to-stop` counted a disk that failed every operation slowly

- **Found by:** An independent test of the servers' fixes, run by a model.
- **Symptom:** Another server's disk failed each operation after 3 s. The approved stop stalled 34 of 64 writes.
- **Cause:** The fix of [STATUS-29](bug-status-29-hung-idle-disk.md) took a failed operation for the disk's answer.
- **Fix:** Only a successful one counts. An idle disk whose read fails gets a test write, so it still counts if it accepts writes.
- **Test:** `WatchedDeviceTest.FailedOperationsDoNotEndTheSilence`.
