# HANG-94: `credential retire` can lock out a gateway that serves only snapshots (open)

- **Found by** an independent test of the fix of [HANG-82](bug-hang-82-retirement-misses-silent-gateway.md), run by a model.
- **How it showed.** The gateway was paused from before a change of the leader until after `retire`. Its reads then waited.
- **Cause.** The catalog records no attachment of a snapshot, so a new leader does not know that the gateway exists.
- **Fix.** None was implemented. Attaching a snapshot commits nothing, and a silent gateway tells a new leader nothing, so a fix
  needs a durable list of machines. Without a command that removes one from it, each decommissioned hypervisor would make every later
  `retire` need `--force`, which also skips the checks that work.
- **Test.** `test_retirement_spares_a_silent_gateway_with_a_snapshot` is an expected failure.
