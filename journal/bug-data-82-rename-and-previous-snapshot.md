# DATA-82: an upgraded gateway resumes a snapshot of 0.1.0 by its name (open)

- **Found by** an independent test of upgrades, run by a model.
- **How it showed.** A snapshot was attached on a gateway of 0.1.0, its volume was renamed, and the gateway was upgraded. The reader
  got `EIO`, or the data of another volume that had taken the name and had a snapshot of the same name.
- **Cause.** 0.1.0 records only the name of an attached snapshot, and the monitors do not know of the attachment.
- **Why it stays.** The gateway cannot tell whether that name has changed its meaning, because the catalog has no time of a rename.
  Resuming no such snapshot after finalization would end their readers in ordinary upgrades. Neither was tried.
- **Test.** `test_snapshot_on_a_previous_gateway_survives_a_rename`, an expected failure.
