# PROMISE-122: a forced attach took effect after it had got the final 412

- **Found by** an independent test of the management API, run by a model.
- **Symptom.** A copy got 503, the next one 412 during a migration, and a third fenced the guest after the migration was cancelled.
- **Cause.** A 412 was not recorded, and the check of a pending attach is not monotonic.
- **Fix.** The 412 is recorded with the key and the sequence, so the same key with a new sequence still works. A forced attach with `may_exist` and no key now also checks that its name was not reused.
- **Test.** `test_refused_forced_attach_stays_refused`, `test_forced_attach_that_may_exist_spares_a_later_volume`.
