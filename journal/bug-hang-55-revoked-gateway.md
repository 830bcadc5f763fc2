# HANG-55: the requests of a fenced gateway hung instead of failing

- **Found by** an independent test of the security features, run by a model.
- **How it showed.** After `gateway revoke`, one lease and `attach --force`, a write at the old address got no reply.
  The same happened to a fenced gateway that reached no monitor.
- **Cause.** A gateway that is fenced without a lease asks the monitors whether it has become a migration's standby. It
  repeated that request for good when they denied it or were unreachable.
- **Fix.** After 2 s of denials, a volume without a usable attachment counts as fenced. The generation table also gives
  the servers each volume's exclusive generation, and a gateway that waits for silent monitors asks one server after
  another for it. A timeout was rejected, because it would give `EIO` to the running source of a migration.
- **Test.** `test_requests_of_a_revoked_gateway_fail_after_its_lease`, `test_fenced_gateway_fails_requests_without_monitors`.
- **Cost.** One field in the generation table and one method of the servers, which those of release 0.1.0 lack. Without
  monitors the first error takes about half a second, and each waiting volume sends two requests a second.
