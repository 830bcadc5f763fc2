# DATA-224: a queued backup stored a later snapshot of the same name

- **Found by** an independent test of the catalog, run by a model.
- **Symptom.** `vm@daily` was deleted and created again while its backup was queued. The job succeeded with the later content.
- **Cause.** The job had the volume's id, but only the snapshot's name.
- **Fix.** The leader stores the snapshot's id in the job, and the job fails if the name has another id. Earlier releases keep and ignore the field, so it
  needs no finalization. A backup of several volumes had the same mistake: it took its snapshots by the volumes' names. That request now has ids.
- **Cost.** None.
- **Test.** `test_queued_backup_does_not_store_a_later_snapshot_of_its_name`.
