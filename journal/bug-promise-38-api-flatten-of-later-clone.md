# PROMISE-38: a repeated API flatten flattened a later clone of the same name

**Found by** an independent test of the API's fixes, run by a model.

**Symptom.** A flatten with an `Idempotency-Key` ended, and the clone's name was reused. If the later clone's own flatten
had failed, a repetition flattened it and returned 200. Otherwise the repetition got a false 409.

**Cause.** For a known request token, the leader describes whichever volume has the name. The fix of PROMISE-33 restarts
that volume's failed flatten with a new token.

**Fix.** A flatten records its completion, after which a repetition succeeds at once. Before that, a repetition compares
the volume's id with the one that the first copy recorded, and gets 404 if they differ.

**Cost.** One more query and one more commit for a flatten with a key.

**Test.** `test_repeated_flatten_spares_a_later_clone` in `tests/cluster/test_api_retries.py`.
