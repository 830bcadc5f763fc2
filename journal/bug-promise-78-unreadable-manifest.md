# PROMISE-78: one bad manifest hid all backups, or stopped the freeing of space

Found by an independent test of backups, run by a model.

**Cause.** The listing, `create --full` and `delete` failed with the first manifest that the target did not send. A collection failed on a backup whose index it could not decrypt.

**Fix.** `backup list` prints the other backups and then fails. With `--json` and in the API it only fails, since a program would take the list for complete.
`create --full` reads no manifest, and `delete` needs none. A backup refers only to packs with a sequence up to its own, so a collection keeps those of a damaged one and frees the later ones.
The policy of a damaged manifest is unknown, so it stays, with a warning in each listing, until it is deleted by command.

**Tests.** `test_unreadable_manifest_hides_no_other_backup` and `test_damaged_manifest_does_not_stop_the_freeing_of_later_packs`.
