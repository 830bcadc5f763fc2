# HANG-94: `credential retire` can lock out a gateway that serves only snapshots (open)

- **Found by** an independent test of the fix of [HANG-82](bug-hang-82-retirement-misses-silent-gateway.md), run by a model.
- **How it showed.** The gateway was paused from before a change of the leader until after `retire`. Its reads then waited.
- **Cause.** The catalog records no attachment of a snapshot, so a new leader does not know that the gateway exists.
- **Fix.** None was tried. It needs a durable list of machines, and a way to remove one from it.
- **Test.** `test_retirement_spares_a_silent_gateway_with_a_snapshot` is an expected failure.
