# PROMISE-51: `credential distribute` timed out on a gateway of 0.1.0 that had the new key

- **Found by** an independent test of the servers, run by a model.
- **How it showed.** A hypervisor on 0.1.0 got its credential and was restarted between `rotate` and `distribute`. `distribute` timed out
  after 40 s, and `retire` was refused.
- **Cause.** The leader listed such a gateway with the key version of its connection, which it had opened before the monitors had the new one.
- **Fix.** The leader lists the newest version in the gateway's handshake.
- **Test.** `test_previous_gateway_may_get_its_key_before_the_monitors`.
- **Cost.** None.
