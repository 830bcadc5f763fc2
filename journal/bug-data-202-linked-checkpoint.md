# DATA-202: a checkpoint that was restored from hard links lost acknowledged writes

- **Found by** a design review, and reproduced by an independent test of the clients, both run by models.
- **Symptom.** `state` was copied with `cp -al`, and moved back between two restarts without monitors. An acknowledged write was then not readable.
- **Cause.** A checkpoint names its inode and birth time, which a link keeps. The restart count was used twice.
- **Fix.** A checkpoint is emptied when it is replaced or erased, through a second name that survives a crash, and through its descriptor if it was moved away.
  The checkpoint, the view journal and the position file now read one `FileStamp`, whose comment has the rule. Their released encodings stay.
- **Rejected.** Checking the change time, as the other two files do. Making a link changes it, so a backup with `cp -al` would cost the next restart without monitors.
- **Limit.** A link to a checkpoint that release 0.3.0 has replaced stays valid.
- **Cost.** One descriptor for each export.
- **Test.** `CheckpointFileTest`, and `test_checkpoint_that_is_restored_from_hard_links_is_not_continued`.
