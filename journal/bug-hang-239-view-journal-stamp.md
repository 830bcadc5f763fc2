# HANG-239: a crash between the view journal's append and its stamp prevented resumption

- **Found by** an independent test of bugs that a review had suspected, run by a model.
- **Symptom.** A server was killed after an append to its view journal, and before it had rewritten the stamp. Its next process logged that the journal "is a copy,
  or has been modified", and waited for the monitors. The rename of a compaction had the same interval.
- **Cause.** A second file has the journal's inode, size and change time, to detect a restored or truncated journal. The two writes are not atomic, and an outdated stamp looked like a restore.
- **Fix.** Before an append or a rename, the stamp file announces the inode, the least size and the time. A journal is also valid if it fits the announcement, and its change time
  is within a second of it. A restore of files that were copied in that interval has a later change time.
- **The same elsewhere.** Mapping a position file changes its time, and a crash before its new stamp counted as a reboot. One write now announces that too.
- **Rejected.** Accepting any longer journal with the same inode: a restore in place of an earlier, uncompacted journal looks like that. Updating the stamp in shared memory only shortens the interval.
- **Cost.** One more write to tmpfs for each change of the map or of a generation.
- **Not covered.** A process that is paused for over a second between the announcement and the append, and killed before the stamp.
- **Tests.** `test_server_resumes_after_a_crash_while_it_maps_a_position_file`, and `test_server_resumes_after_a_crash_at_a_write_of_its_stamp`. The first write of the stamp now precedes the append, so the test kills the server at the second too.
