# PROMISE-48: a fenced holder's flush succeeds, and a TCP export announced a name that it refuses

- **Found by** an independent test of the clients, run by a model.
- **How it showed.** Without a monitor, the old holder's flush succeeded 5 s after `attach --force`. `NBD_INFO_NAME` over TCP was the volume's name.
- **Cause.** A flush sends no message, because each acknowledged write is durable already. Over vhost-user it is handled alike.
- **Fix.** A TCP export omits `NBD_INFO_NAME`.
- **Fix of the flush.** With a lease it is answered at once, because a forced attach outlasts the lease. Without one it reads one
  block where the last request succeeded, and fails if that is fenced. Waiting for a lease would stall it in each outage of the monitors.
- **Test.** `NbdServerTest.TcpExportOmitsTheVolumeNameThatItRefuses`, and `test_flush_of_a_fenced_holder_fails`.
