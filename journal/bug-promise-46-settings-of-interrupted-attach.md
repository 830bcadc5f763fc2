# PROMISE-46: a repeated attach with vhost-user or TCP was refused because of its own attachment

- **Found by** an independent test of the clients, run by a model.
- **How it showed.** A gateway restarted after it had become the holder, and before it had opened the export. The repetition of the
  API request got the final error `in_use`.
- **Cause.** The record had no settings yet, so the restoration served NBD on the Unix socket, which differed from the request.
- **Fix.** An export that the restoration opens for the first time is unclaimed until a client connects or an attach succeeds. Unless
  the volume has a standby, the next attach takes it and applies its own settings.
- **Test.** `test_repeated_attach_gets_its_protocol_and_tcp_address`.
- **Cost.** None.
- **Remaining.** The mark is in memory. After a second restart, or if the reply to the restoration's request is lost, the repetition
  still gets `in_use`, and the volume must be detached first. The expected failure is
  `test_repeated_attach_outlasts_two_restarts`.
