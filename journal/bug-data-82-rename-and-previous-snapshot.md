# DATA-82: an upgraded gateway resumed a snapshot of 0.1.0 under a reused name

- **Found by** an independent test of upgrades, run by a model.
- **How it showed.** A snapshot was attached on a gateway of 0.1.0, its volume was renamed, and the gateway was upgraded. The reader
  got `EIO`, or the data of another volume that had taken the name and had a snapshot of the same name.
- **Cause.** 0.1.0 records only the name of an attached snapshot, and the monitors do not know of the attachment.
- **Fix.** A volume's record keeps its last 16 names. Such a snapshot is not resumed if the volume that now has the name was ever renamed, or if
  another volume has had that name, also in the trash.
- **Open.** Its reader still gets an error and needs a new attach, also if the rename preceded the attach: nothing orders the two.
- **Cost.** Each such resumption scans the catalog once.
- **Limit.** A snapshot that is deleted and created again under the same name while the gateway still runs 0.1.0 is resumed as the new one, as that
  release does at any restart.
- **Test.** `test_snapshot_of_previous_gateway_is_not_resumed_under_a_reused_name`, and the expected failure
  `test_snapshot_on_a_previous_gateway_survives_a_rename`.

## Fix

The fault is in a released program, and guards in the monitors covered only some of its forms. Monitors and servers now
[refuse every program of 0.1.0](cluster-version.md). `test_unsupported_release.py` checks that.
