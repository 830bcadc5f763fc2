# HANG-223: catalog growth on a full cluster blocked deletions

- **Found by** an independent test of the limits, run by a model.
- **Symptom.** After 17,500 empty volumes on full disks of 128 MiB, no change committed, so no volume could be deleted and no server added.
- **Cause.** The leader accepted any growth. The witnesses' archives reached the disks' limit of 98%, and the failure was logged only at debug level.
- **Fix.**
  - The leader refuses a command that adds a volume or a snapshot while most witnesses have a disk without room for four times the state: two slots
    of twice a checkpoint. It does not subtract what the archive occupies already, which covers the age of the heartbeats.
  - Other commands still extend the audit log and the command journal. So a witness that cannot append erases its spare slot, which holds the
    previous copy, and logs a warning. That also gives a cluster that is stuck already the space for a deletion.
  - `status` reports a change that is not stored.
- **Cost.** Creations fail with `no_space` somewhat before the archive would be full. With 6% of a disk left and a state of 60 MB, that concerns disks under 4 GB.
- **Tests.** `test_catalog_stops_growing_before_it_blocks_a_deletion`, `test_upgrade_frees_space_for_the_archive`, `FullWitnessesTakeDeletionsAndNoFurtherVolume`.
