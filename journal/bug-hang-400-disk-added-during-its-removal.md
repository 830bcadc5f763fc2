# HANG-400: `disk add` directly after `disk remove` timed out

- **Found by** an independent test of disk replacements, run by a model. Release 0.3.0 has it too.
- **Symptom.** As soon as `disk list` no longer had a removed disk, `disk add` of its path was accepted. The command then waited for a missing disk, and failed after a minute.
- **Cause.** The monitors delete the removal's directive only when a heartbeat lacks the disk. If the addition came first, the server applied the directive again.
- **Fix.** A server applies a directive only once to a disk that has left its registration. A disk that it has removed returns only after a format, so the directive does not name it.
- **Wrong guess.** The first half seemed enough. But a drained disk is empty, so it registered again under its old id, and was removed a second time.
- **Wrong again.** Both rules are in memory, and an independent test, run by a model, restarted the server between the two commands. An addition now waits until the
  server's orders lack the directive of every completed removal. It waits for at most 20 s, since the deletion needs a commit; the first two rules cover what follows.
- **Cost.** `disk add` waits for some seconds directly after a removal, and for one heartbeat after a start.
- **Test.** `test_disk_is_added_again_directly_after_its_removal`.
