# DATA-220: a delta import committed on a base that a loss had altered

- **Found by** an independent test of backups and imports, run by a model.
- **Symptom.** The import waited for a stalled partition while it checked the base, and printed "Imported" after `accept-loss`. Its snapshot differed from the source's, without a mark.
- **Cause.** It used a content id that it had listed before the loss, and only an open import was fenced.
- **Fix.** The commit carries the sequence from before the attach. The leader refuses it if a loss or a scrub's finding has been recorded since. The import with a marker checks the same after its last write.
- **First attempt.** The refusal was `kConflict`, which the channel repeats. An independent test saw it time out and blame the monitors.
- **Rejected.** A counter per volume would be exact, but is a stored field, and so would leave an unfinalized cluster unprotected.
- **Cost.** A loss or a finding on another volume also fails the import, which has to be repeated.
- **Test.** `test_delta_import_fails_if_its_base_is_lost_during_the_check`.
