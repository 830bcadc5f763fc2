# CI-5: a test took a partial scrub for a complete one

- **Found by:** CI, in one run of `test_disk_that_loses_its_contents_in_a_running_server_is_repaired`.
- **Symptom:** The test's second scrub found and repaired 770 corrupt blocks. Every read had been correct.
- **Cause:** The wiped disk goes offline, so the first scrub skips it and says so, as in 8 of 8 further runs. Usually the disk is then formatted
  and refilled. In the failed run it opened again with its damage, which no scrub had checked yet. That run's first report was not recorded.
- **Fix:** If the first scrub reports a skipped server and no disk was formatted, the test runs a complete one. Its other checks are unchanged.
