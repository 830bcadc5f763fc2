# DATA-382: a collection freed the packs of a pinned template that had lost all its records

- **Found by** an independent test of the fix of DATA-380, run by a model. Release 0.3.0 has it too.
- **Symptom.** An image's snapshot is backed up and then cloned, so its template writes no pack of its own. The target loses the image's directory below `backups/`.
  The next deletion of one of the image's backups freed the packs, and no clone's backup restored.
- **Cause.** `find_pinned_templates` took its candidates from the family's records and from the names of its packs, and this template is in neither.
- **Fix.** A collection lists the keys that start with `pins/FAMILY-`. S3 accepts any prefix, and the directory store now filters the entries of the last directory. The format is unchanged.
- **Rejected.** Listing all of `pins/` would cost every deletion one key for each backup of any clone.
- **Cost.** One listing for each collection, in place of one for each deleted backup. For an image, it has a key for each backup of its clones.
- **Test.** `test_collection_keeps_a_pinned_template_without_packs_or_records`.
