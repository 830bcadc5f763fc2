# HANG-302: a paused gateway completes a detach after its migration was cancelled (open)

- **Found by:** A review of the fix of HANG-300 and HANG-301, run by a model.
- **Symptom:** The source's gateway pauses within the milliseconds of a detach, which gets 503. The caller sees both attachments, and cancels the
  migration by detaching the destination. The source resumes and completes its detach, so the volume has no holder and the guest's writes fail. It hit
  4 of 54 and 12 of 61 cancelled migrations, and 0 of 96 when the pause preceded the detach.
- **Cause, by reading:** Only the gateway compares the migration's peer, with a lookup that may precede the pause (`gateway/gateway.cc`).
  `CloseExportRequest` has neither the peer nor the caller's sequence, so the leader cannot refuse it.
- **Fix:** None has been tried.
- **Test:** `test_paused_detach_spares_the_source_of_a_cancelled_migration`, an expected failure.
