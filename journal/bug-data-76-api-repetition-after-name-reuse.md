# DATA-76: a repeated API change acted on a later volume or snapshot of the same name

**Found by** an independent test of snapshots, run by a model, which read the code.

**Symptom.** A change with an `Idempotency-Key` got 503 and had no effect, for example because its caller had closed the
connection. Another caller deleted the target and reused its name. The repetition then deleted, trashed, purged,
restored, resized, limited, renamed, flattened or snapshotted the later volume, or deleted, cloned or rolled back to the
later snapshot. A repeated attach of a snapshot returned the address of a later snapshot of that name.

**Cause.** Each copy resolved the name anew. Only an attach or a detach compared ids before its effect, and only the
volume's.

**Fix.** `pin_targets` records the volume and snapshot ids in the command journal before the change, and later copies
compare them. One commit records both the ids and the fact that they are recorded, so an interrupted copy leaves both
or neither. An attach and a detach record their stages in the same way, with the snapshot's id.

**Cost.** A change with a key makes two more queries and one more commit.

**Tests.** `test_repetition_after_503_spares_a_later_target` and `test_repeated_attach_returns_no_later_snapshot` in
`tests/cluster/test_api_retries.py`.

**Remaining.** A copy that could commit nothing leaves no record, so its repetition is a new request to the monitors.
That is the open part of DATA-49. The command itself still selects its target by name, so it acts on a later volume if
the name is reused between the comparison and the command, while the caller waits for that response.
