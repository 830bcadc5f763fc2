# PROMISE-36: a repeated API attach attached the volume again after a detach

**Found by** an independent test of snapshots, run by a model, which read the code.

**Symptom.** A monitor crashed after the gateway had executed an attach with an `Idempotency-Key`. The volume was
detached. The repetition attached it again and returned 200, where `docs/integrate/api.md` promises 409.

**Cause.** Only the monitor that served the request recorded its completion. The export's record has the request's
`attach_token`, but a detach ends that record.

**Fix.** The commit that opens an export adds the record's `attach_token` to the command journal, if it is the token of
a stage. A repetition that finds it there, while the gateway no longer has the volume, is refused.

**Cost.** One more token in the journal for each attach with a key, and one more query for a repetition.

**Test.** `test_attach_whose_monitor_crashed_is_not_repeated_after_a_detach` in `tests/cluster/test_api_retries.py`.
