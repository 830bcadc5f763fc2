# STATUS-36: a new leader refused `accept-loss` of a named partition

- **Found by:** an independent test of the latest fixes, run by a model.
- **Symptom:** For about 3 s after a leader's restart, the command wrongly said that the partition had not lost a majority.
- **Cause:** The names were validated before the new leader knew which servers were down.
- **Fix:** After that refusal, the command waits up to 5 s for the servers' states, and validates again.
- **Cost:** A correct refusal can take 5 s longer. With a failure timeout above 5 s, the command may still have to be repeated.
- **Test:** `test_named_partition_is_accepted_after_a_restart_of_the_leader`.
