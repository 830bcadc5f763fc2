# PROMISE-53: a repeated detach removed a later attachment while its gateway restarted

- **Found by:** An independent test of the gateway's fixes, run by a model.
- **Symptom:** As in [PROMISE-37](bug-promise-37-api-snapshot-detach.md), if the repetition waited for a restarting gateway.
- **Cause:** The gateway read the attachment's sequence before it had resumed the export, and got 0.
- **Fix:** It compares the sequences afterwards, at no cost.
- **Test:** `test_repeated_snapshot_detach_spares_an_attachment_that_is_being_restored`.
