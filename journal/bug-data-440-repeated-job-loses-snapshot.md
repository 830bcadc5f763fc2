# DATA-440: a repeated job lost its snapshot to another job

- **Found by:** An independent test of backups, run by a model.
- **Symptom:** A queued job fails its first attempt during an outage, and a policy's job of the volume runs before the second. The first job then
  succeeds with later content. With several volumes it fails with `already_exists`.
- **Cause:** A job deleted all earlier snapshots of its target's jobs, also those of unfinished ones. The next attempt took its snapshot again.
- **Fix:** `delete_backup_snapshots` asks the leader for the job in a snapshot's name, and keeps that of an unfinished one. The next backup after its
  end deletes it.
- **Cost:** One query for each backup.
- **Test:** `test_interrupted_wait_leaves_the_job_and_its_snapshots`. `test_repeated_group_lists_one_point_in_time` relied on the bug, and now deletes
  the snapshots itself.
