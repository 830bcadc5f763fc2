# STATUS-2: health was ok with a hung disk, or one that drops writes

Found in release 0.1.0 by an independent audit and a test of reported failures, both run by models.

**Cause.** No timeout watched a disk, and a format erased its history.

**Fix.** A disk that completes nothing for 15 s is offline. One that loses blocks, or had to be formatted, is named in the
status and drained. Health is `degraded` for as long as it holds a partition, unless an operator accepts it with `kobalt disk undrain`.
Before an upgrade is finalized neither remedy exists, so the disk is only named.

**Tests.** `test_hung_disk_is_named_and_returns`, `test_disk_that_drops_writes_is_named_and_drained` and
`test_unreliable_disk_that_cannot_be_drained_degrades_health_until_accepted`.
