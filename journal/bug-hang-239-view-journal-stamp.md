# HANG-239: a crash between the view journal's append and its stamp prevents resumption (open)

- **Found by.** An independent test of bugs that a review had suspected, run by a model.
- **Symptom.** A server is killed after an append to its view journal, and before it has rewritten the stamp. Its next process logs that the journal "is a copy,
  or has been modified", and waits for the monitors. The interval is two system calls long, so `strace` injects the signal. The parts of HANG-239 that concern
  the key store are fixed.
- **Cause, by reading.** `src/server/journal_file.cc` keeps the journal's inode, size and change time in a second file, to detect a restored or truncated
  journal. The two writes are not atomic, and an outdated stamp looks like such a restore.
- **Fix.** None has been tried.
- **Test.** `test_server_resumes_after_a_crash_between_its_journal_and_the_stamp` in `tests/known_bugs/test_resumption_bugs.py`.
