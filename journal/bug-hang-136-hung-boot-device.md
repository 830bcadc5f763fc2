# HANG-136: a hung boot device stopped a server's registrations

- **Found by:** An independent test of [encryption at rest](encryption-at-rest.md), run by a model, before its release.
- **Symptom:** With a hung key directory and a new disk, another disk that had been offline for a moment stayed `offline: it is being
  registered`. Status did not name the cause.
- **Cause:** A registration waits for the formats, and a format for its key, without a timeout.
- **Fix:** After 15 s the key store counts as failed, and every save fails until it responds. Status has the finding `key_store`.
- **Tests:** `KeyRingTest.HungStoreFailsEverySaveAndIsReportedUntilItResponds`. On real processes, a FIFO in the directory stood for the
  hang.
