# DATA-116: a store that could not hold a key counted as one of its three copies

- **Found by:** An independent test of [encryption at rest](encryption-at-rest.md), run by a model, before its release.
- **Symptom:** A running holder whose boot device had failed was never replaced, so the key had fewer copies until somebody reinstalled it.
  So it was with a holder that had a tombstone, which a recovery from an outdated archive can leave.
- **Cause:** Only a replaced, removed or reinstalled holder lost its count.
- **Fix:** A store that reports an error and lacks the key does not count. It stays in the record, so the audit log still waits for it. A
  tombstone removes a store from the record also while the key is not retired.
- **Tests:** `replace_holders_that_cannot_store_key`. It writes the tombstone itself, instead of running a recovery.
