# DATA-121: `volume delete` deleted a snapshot that a guest was reading

- **Found by:** An independent test of imports, run by a model, before the release of the change.
- **Symptom:** A guest had attached the snapshot that a delta import takes of its base. `volume delete` succeeded, and the guest's reads
  failed with `EIO`. Any snapshot that a user has created prevents that deletion.
- **Cause:** The snapshots of imports, backups and clones counted as unneeded unless they had clones.
- **Fix:** An attachment makes them needed too. Scripts for release 0.2.0 never attach them, and so still delete the volume.
- **Test:** `test_snapshot_of_the_base_does_not_block_the_deletion_of_its_volume`.
