# DATA-222: the export of a volume outlasted an accepted loss without a warning

- **Found by** an independent test of backups and imports, run by a model.
- **Cause.** Only snapshots have the mark `altered`. A failed listing, and a snapshot that was deleted or renamed meanwhile, also counted as unaltered.
- **Fix.** The leader reports its last alteration with the sequence. An export that has no mark to read warns if that is later than its start, or if it cannot ask.
- **Cost.** Such an export also warns of a loss that affected only other volumes.
- **Test.** `test_export_of_a_volume_warns_of_a_loss`.
