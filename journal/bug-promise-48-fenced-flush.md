# PROMISE-48: a fenced holder's flush succeeds (open), and a TCP export announced a name that it refuses

- **Found by** an independent test of the clients, run by a model.
- **How it showed.** Without a monitor, the old holder's flush succeeded 5 s after `attach --force`. `NBD_INFO_NAME` over TCP was the volume's name.
- **Cause.** A flush sends no message, because each acknowledged write is durable already. Over vhost-user it is handled alike.
- **Fix.** A TCP export omits `NBD_INFO_NAME`.
- **Why the flush stays.** Its answer is true, and it changes nothing. Failing it would take a round trip to a quorum for each flush, or a
  lease, without which flushes would wait in each outage of the monitors. Neither was tried.
- **Test.** `NbdServerTest.TcpExportOmitsTheVolumeNameThatItRefuses`, and the expected failure `test_flush_of_a_fenced_holder_fails`.
