# STATUS-19: a failed forced attach hid that it had taken the volume

**Found by** an independent test of snapshots, run by a model.

**Symptom.** Two replicas of a chunk failed just before `attach --force`. It failed with the same message as a refusal
that changes nothing, but the old holder was fenced.

**Cause.** Only a committed generation can be sent to the servers, so their silence shows after the commit. Undoing it
is impossible once one server has refused the old holder.

**Fix.** The error after the commit names the new holder, and says to repeat the command.

**Cost.** None.

**Test.** `test_failed_forced_attach_says_whether_it_has_taken_the_volume`.
