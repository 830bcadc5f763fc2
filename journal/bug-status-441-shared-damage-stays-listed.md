# STATUS-441: backups stayed listed although `verify` had named a pack that they need

- **Found by:** An independent test of backups, run by a model.
- **Symptom:** An image and two clones are backed up, and a bit flips in a pack of the image. `verify` of one clone's backup names the pack and
  unlists that backup. Those of the image and of the other clone stay listed, with a fresh age in `backup status`, and do not restore.
- **Cause:** A job assessed only the family of its own backup, and the leader stopped at the first volume that had a damaged id.
- **Fix:** `assess_related_backups` follows a damaged backup to its template's family. For `verify` it also follows a damaged template's pins to
  the families of its users.
- **Cost:** A failed `verify` reads the index of each such user. A restore and a backup leave the users out: the first must report its error soon,
  and the jobs of all clones would each check all others.
- **Test:** `test_damage_of_a_template_is_reported_for_every_volume_that_needs_it`.
