# HANG-302: a paused gateway completed a detach after its migration was cancelled

- **Found by:** A review of the fix of HANG-300 and HANG-301, run by a model.
- **Symptom:** The source's gateway pauses within the milliseconds of a detach, which gets 503. The caller sees both attachments, and cancels the
  migration by detaching the destination. The source resumes and completes its detach, so the volume has no holder and the guest's writes fail. It hit
  4 of 54 and 12 of 61 cancelled migrations, and 0 of 96 when the pause preceded the detach.
- **Cause:** Only the gateway compared the migration's peer, with a lookup that could precede the pause.
- **Fix:** The close of an export names the peer. The leader refuses it if the peer has left or has closed its own export, so of the two detaches only
  the first proceeds. A gateway whose close is refused or times out serves the export again. The command line repeats a refused detach while it
  waits, so detaching both sides at once still works.
- **A wrong guess:** Checking only that the peer is a member misses a pause between the close and the detach, which is the longer interval.
- **Cost:** A refused detach closes the export's connections once, as a crash would. While one side has closed its export and is down, the other
  can be detached only after that has restarted or was removed with `--force`.
- **Test:** `tests/cluster/test_cancelled_migrations.py`.
