# DATA-57: with a key, the API's attach neither fenced nor refused

**Found by** an independent test of guards and bad input, run by a model.

**Symptom.** With a new `Idempotency-Key`, an attach to the gateway that held the volume returned the old address, with
or without `force`. Two guests then wrote to one volume.

**Cause.** Any key implied `may_exist`, also on its first use.

**Fix.** The first copy of a request behaves as it does without a key. A repetition accepts only an attachment that is
newer than the first copy.

**Cost.** None.

**Test.** `test_new_key_does_not_share_an_existing_attachment`.
