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

**The second half.** A request that a proxy or the network delivers late, on a connection that still seems open, acted on a later
volume of that name unless a copy with the same key has had a final response. The monitor receives the same bytes at the same time as for a new
request, so it cannot refuse one and execute the other. Three remedies were examined:

- Requiring a key. The test's `lost_key` case has one and still deletes the later volume, because the caller went on
  without repeating that key.
- Refusing a request whose connection or first byte is older than the volume. A proxy that queues requests connects only
  when it forwards them, and pooled connections would be refused wrongly.
- Requiring the volume's id. It does not protect a volume's later writes from a rollback, or its later attachment from a detach.

**Second fix.** A destructive request sends back the `Kobalt-Sequence` of a response, which becomes the `known_sequence` of its command.
The leader's transaction compares it, and nobody reads a newer one. It refuses every caller of 0.2.0; a mode for old tokens would have kept the bug.
A sequence above the leader's is refused too, or a large constant would switch the check off.

A gateway stops serving before its detach reaches a transaction, so the leader's check would come too late. The gateway itself compares the volume's
id and the sequence at which its session began. Comparing the volume's last command there instead would refuse a command that the leader
sends again after the gateway's restart, because resuming an export is a command. The first version refused the repetition of a forced attach for that
reason. Now a repetition continues if its first copy passed the check and the volume still has that attachment.

**Cost.** One more query of the leader for each request, and two for a destructive one. Tests: `tests/cluster/test_api_sequences.py`. The simulator has no HTTP
server, so `deliver_late_destructive_requests` and the mutation `command_ignores_known_sequence` cover only the leader's comparison.
