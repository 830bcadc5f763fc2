# DATA-380: a collection deleted a pinned template that had lost a record

- **Found by** an independent review of the fixes of backups, run by a model.
- **Symptom.** The target lost a template's `.manifest` or `.begin`, which no restore reads. The next backup of a clone or of the origin deleted the template's packs, and no clone's backup restored.
- **Cause.** Without its manifest the template looked pending and was aborted; without `.begin` it looked deleted. The collection did not look at pins. The first variant came with the fix of DATA-212.
- **Fix.** A collection lists the pins of each backup without `.begin`, and of each writer of a pack that it would delete. It keeps a pinned one's records, and the family's packs up to its sequence.
  The abort is not refused, because a pending backup would stop the family's collections for good.
- **Cost.** One listing for each deleted backup. While such a template has pins, its family's earlier packs are not freed. Afterwards the family's next collection frees them.
- **Not covered.** The loss of all of a template's pins and of one of its records.
- **Test.** `test_collection_keeps_a_pinned_template_that_has_lost_records`.
