# STATUS-14: the API reported a detach that did not happen

**Found by** an independent test of backup, recovery and deployment, run by a model.

**Symptom.** With an `Idempotency-Key`, a detach that named another gateway than the holder returned 200, and the holder
kept writing. So did the detach of a volume that did not exist.

**Cause.** `run_detach` took every `kNotFound` of a request with a key for the effect of an earlier copy.

**Fix.** `record_detach_start` records in the command journal that the gateway had the volume, and only then is
`kNotFound` a success. The monitors know no attachments of snapshots, so for a snapshot any earlier copy counts.

**Cost.** Two more queries and one more commit for a detach with a key. Detaching a detached volume needs `if_exists`,
as it does without a key.

**Test.** `test_key_does_not_hide_a_detach_from_the_wrong_gateway` in `tests/cluster/test_api_retries.py`.
