# STATUS-29: `ok-to-stop` and `wait --healthy` counted a disk that had hung

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** Without guest writes, both succeeded for 12 to 15 s after another server's disk had hung. The approved stop stalled half of
  the chunks.
- **Cause:** They waited for news from every server ([STATUS-9](bug-status-9-ok-to-stop.md)), but not from its disks. A hung disk counts as slow
  after 8 s and as offline after 15 s, and digests come from memory.
- **Fix:** A heartbeat gives the time since each disk last completed an operation. An idle disk is read every second. `ok-to-stop` counts on a
  server only once each of its used disks has completed one since the question, and waits up to 8 s for that. A server finishes its
  part of `wait --healthy` on the same condition.
- **Cost:** Each command can take one second longer.
- **Later:** On an overloaded machine the test failed once. By the code, a delayed heartbeat makes the last operation seem more recent, so `ok-to-stop` now allows 250 ms for that delay.
- **Test:** `test_idle_disk_that_has_just_hung_is_not_counted`.
