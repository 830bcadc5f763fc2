# PROMISE-81: backups of an image that is cloned daily failed from day 255

- **Found by:** An independent test of reported suspicions, run by a model.
- **Symptom:** A detached, unchanged volume is backed up and cloned in turns. It gains one hidden snapshot per round instead of one in all, and in
  round 255 its backup fails at the limit of snapshots.
- **Cause:** `is_reusable` in `monitor/catalog/volume_clones.cc` accepted only the last snapshot, and only directly below the top layer. Each backup,
  like any other snapshot, adds a layer.
- **Fix:** A write needs a new generation. So while the generation is that of the hidden snapshot, all later layers are empty, and the snapshot is
  reusable if the volume still descends from it.
- **Not changed:** An export of the volume itself attaches it, and the monitors cannot know that it wrote nothing. The next clone then takes a new
  snapshot.
- **Test:** `test_clones_share_a_hidden_snapshot_across_backups`, which also checks that a rollback ends the sharing.
