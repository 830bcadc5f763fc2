# PROMISE-24: a repeated forced attach succeeded without a fence

**Found by** an independent test of the operator's tools, run by a model. No release had the bug.

**Symptom.** The old holder and two replicas were cut off. A forced attach through the API got 503, its repetition got
200, and the old holder still had a write acknowledged.

**Cause.** The first copy had taken the volume before it failed. A repetition drops `force` so that the address stays
valid, and thereby skipped the check of [PROMISE-2](bug-promise-2-forced-attach.md). So did `force` with `may_exist`.

**Fix.** Both ask the leader to confirm the fence of the last takeover, which issues no generation.

**Cost.** One round to all servers for such a request.

**Test.** `test_repeated_forced_attach_succeeds_only_with_a_fence`.
