# PROMISE-81: backups of an image that is cloned daily fail from day 255 (open)

- **Found by:** An independent test of reported suspicions, run by a model.
- **Symptom:** A detached, unchanged volume is backed up and cloned in turns. It gains one hidden snapshot per round instead of one in all, and in
  round 255 its backup fails at the limit of snapshots.
- **Cause, by reading:** `is_reusable` in `monitor/catalog/volume_clones.cc` accepts only the snapshot directly below the top layer, and each backup
  adds a layer.
- **Fix:** None has been tried.
- **Test:** `test_clones_share_a_hidden_snapshot_across_backups`, an expected failure. It counts the hidden snapshots after three rounds.
