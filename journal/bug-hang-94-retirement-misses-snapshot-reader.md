# HANG-94: `credential retire` can lock out a gateway that serves only snapshots

- **Found by** an independent test of the fix of [HANG-82](bug-hang-82-retirement-misses-silent-gateway.md), run by a model.
- **How it showed.** The gateway was paused from before a change of the leader until after `retire`. Its reads then waited.
- **Cause.** The catalog records no attachment of a snapshot, so a new leader does not know that the gateway exists.
- **Rejected.** A durable list of machines would make each decommissioned hypervisor block every later `retire`.
- **Fix.** The catalog has an `AttachmentRecord` for each attached snapshot, and `retire` counts them. A forced detach erases one.
- **Tests.** `test_retirement_spares_a_silent_gateway_with_a_snapshot`; `converge_on_attachment_records` with
  `attachment_resume_released_snapshot`.
