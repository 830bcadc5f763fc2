# PROMISE-37: a repeated API detach of a snapshot removes a later attachment

**Found by** an independent test of snapshots, run by a model, which read the code.

**Symptom.** A detach of a snapshot with an `Idempotency-Key` gets 503 because its gateway is down. The gateway starts,
and another caller detaches the snapshot and attaches it again. The repetition removes that attachment, although
`docs/api.md` promises to leave it. Its readers are disconnected, and no data is lost.

**Cause.** The monitors record no attachment of a snapshot, so the first copy has no attachment id to record.

**Open.** No fix was attempted. One would store a state sequence in each snapshot's export on the gateway, and send the
sequence of the first copy with each detach. That changes every attach of a snapshot, and a forced detach, which does
not reach the gateway, needs the same in its grant.

**Test.** The expected failure `test_repeated_snapshot_detach_spares_a_later_attachment` in
`tests/known_bugs/test_api_bugs.py`.
