# HANG-55: the requests of a revoked gateway hung instead of failing (fixed in part)

- **Found by** an independent test of the security features, run by a model.
- **How it showed.** After `gateway revoke`, one lease and `attach --force`, a write at the old address got no reply.
- **Cause.** A gateway that is fenced without a lease asks the monitors whether it has become a migration's standby. It
  repeated that request for good when they denied it.
- **Fix.** After 2 s of denials, a volume without a usable attachment counts as fenced.
- **Open.** Such a gateway still holds its requests while it reaches no monitor. A timeout was rejected: the servers'
  refusal does not tell a forced attach from a takeover, and it would give `EIO` to the running source of a migration.
- **Test.** `test_requests_of_a_revoked_gateway_fail_after_its_lease`. For the open part,
  `test_fenced_gateway_fails_requests_without_monitors`.
- **Cost.** None known.
