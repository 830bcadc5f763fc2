# PROMISE-37: a repeated API detach of a snapshot removed a later attachment

**Found by** an independent test of snapshots, run by a model, which read the code.

**Symptom.** A detach of a snapshot with an `Idempotency-Key` got 503 because its gateway was down. The gateway started,
and another caller detached the snapshot and attached it again. The repetition removed that attachment, although
`docs/integrate/api.md` promises to leave it. Its readers were disconnected, and no data was lost.

**Cause.** The monitors record no attachment of a snapshot, so the first copy had no attachment id to record.

**Fix.** A snapshot's export on the gateway, and a restricted gateway's grant, store the state sequence of their attach.
A repetition sends the sequence at which the command journal recorded its first copy. The gateway and the leader leave
an export or a grant that is not older.

**Cost.** An attach of a snapshot and a repeated detach each make one more query.

**Tests.** `test_repeated_snapshot_detach_spares_only_a_later_attachment` and
`test_repeated_forced_snapshot_detach_spares_only_a_later_grant` in `tests/cluster/test_api_retries.py`.

**Remaining.** A gateway or a `kobalt volume attach` of 0.1.0 stores no sequence, so a repetition removes that attachment.
