# DATA-382: a collection frees the packs of a pinned template that has lost all its records (open)

- **Found by** an independent test of the fix of DATA-380, run by a model. Release 0.3.0 has it too.
- **Symptom.** An image's snapshot is backed up and then cloned, so its template writes no pack of its own. The target loses the image's directory below `backups/`.
  The next deletion of one of the image's backups frees the packs, and no clone's backup restores.
- **Cause.** `find_pinned_templates` takes its candidates from the family's records and from the names of its packs, and this template is in neither.
- **State.** Listing the pins of one family would find it, but the stores list only prefixes that end with a slash. No fix has been built.
- **Test.** `test_collection_keeps_a_pinned_template_without_packs_or_records`, an expected failure.
