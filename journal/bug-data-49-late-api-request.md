# DATA-49: a late API request destroyed later data

**Found by** an independent test of backup, recovery and deployment, run by a model.

**Symptom.** A paused monitor executed its copy of a deletion or rollback after the repetition on another monitor had a
final response. It deleted a later volume or snapshot of that name, or discarded later writes.

**Cause.** A key's request token entered the command journal only if the command changed something. Nothing checked
whether the caller had closed the connection.

**Fix.** `track_outcome` records the token before every final response, so the leader executes no other copy. It also
records a refusal's code, which repetitions return. With or without a key, the monitor checks that the caller's
connection is open after it has read `known_sequence`, and before each attempt to send the command. A command that the
caller starts after its timeout therefore supersedes the late one, as for the command line.

**Cost.** A change with a key makes up to three more queries, and up to three commits if it changes nothing. A refused
request needs a new key. A caller must not half-close its connection.

**Tests.** `test_late_copy_*` and `test_change_*` in `tests/cluster/test_api_retries.py`.

**Remaining, by the code and not reproduced.** A request without a key that a proxy or the network delivers late, on a
connection that still seems open, cannot be told from a new one. A plain attach or a detach has no sequence, so it runs
late if the monitor pauses between the check and the system call that sends it. A concurrent copy with a key can take
effect between a refusal and its recording, before the caller gets that refusal.
