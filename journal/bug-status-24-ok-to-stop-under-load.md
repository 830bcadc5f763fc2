# STATUS-24: `ok-to-stop` failed right after `wait --healthy`

- **Found by:** One failure of `test_every_process_returns_to_previous_release_before_finalization` on an overloaded machine, in a run by a model.
- **Symptom:** The documented rolling restart stopped, because the stop of a rack would have stalled 2 partitions.
- **Cause:** A client hints a server that was late for a write, which reports the partition as incomplete until it has merged it. The
  check took one sample of the reports. The logs do not show hints, so this cause follows from the code and from the test, which sends them.
- **Fix:** While only voting copies that are catching up prevent the stop, the leader repeats the check for up to 8 s.
- **Cost:** A refusal during a rebuild can take 8 s.
- **Test:** `test_ok_to_stop_waits_for_a_replica_that_has_just_missed_writes`.
