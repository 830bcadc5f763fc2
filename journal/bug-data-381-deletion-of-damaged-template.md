# DATA-381: `backup delete` removed a template whose manifest was damaged

- **Found by** an independent review of the fixes of backups, run by a model.
- **Symptom.** `backup list` named a damaged or unreadable manifest. Deleting that id freed a template, and no clone's backup restored.
- **Cause.** Only the manifest said that the id was a template.
- **Fix.** Without a readable manifest, the deletion is refused if the id has pins, or if a `.begin` names it. Deleting the template's last user succeeds, and the operator can then delete the template.
- **Cost.** Such a deletion lists the whole target. `backup list` keeps reporting the manifest until then.
- **Test.** `test_deletion_refuses_a_pinned_template_with_a_damaged_manifest`.
