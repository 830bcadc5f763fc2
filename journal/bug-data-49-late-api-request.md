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

**Open.** A request that a proxy or the network delivers late, on a connection that still seems open, acts on a later
volume of that name unless a copy with the same key has had a final response. The expected failure
`test_delayed_deletion_spares_a_later_volume` shows it. The monitor receives the same bytes at the same time as for a new
request, so it cannot refuse one and execute the other. Three remedies were examined:

- Requiring a key. The test's `lost_key` case has one and still deletes the later volume, because the caller went on
  without repeating that key.
- Refusing a request whose connection or first byte is older than the volume. A proxy that queues requests connects only
  when it forwards them, and pooled connections would be refused wrongly.
- Requiring the volume's id, or a sequence that the caller has read. That would work, but it refuses every present
  caller, and removes the changes by name that the API promises.

**Remaining, by the code and not reproduced.** A plain attach or a detach has no sequence, so it runs
late if the monitor pauses between the check and the system call that sends it. A concurrent copy with a key can take
effect between a refusal and its recording, before the caller gets that refusal.
