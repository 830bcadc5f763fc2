# DATA-49: a late API request destroyed later data

**Found by** an independent test of backup, recovery and deployment, run by a model.

**Symptom.** A paused monitor executed its copy of a deletion or rollback after the repetition on another monitor had a
final response. It deleted a later volume or snapshot of that name, or discarded later writes.

**Cause.** A key's request token entered the command journal only if the command changed something. Nothing checked
whether the caller had closed the connection.

**Fix.** `track_outcome` records the token before every final response, so the leader executes no other copy. It also
records a refusal's code, which repetitions return. The listener refuses a change whose connection is already closed.

**Cost.** A change with a key makes up to three more queries, and up to three commits if it changes nothing. A refused
request needs a new key. A caller must not half-close its connection.

**Tests.** The `test_late_copy_*` tests and `test_change_on_a_closed_connection_is_not_executed` in
`tests/cluster/test_api_retries.py`.

**Remaining, by the code and not reproduced.** A request without a key, or an attach or detach that has passed its
checks, still runs late if the monitor pauses after reading it. So does one without a key that a proxy delays. A
concurrent copy can take effect between a refusal and its recording, before the caller gets that refusal.
