# HANG-87: a paused TCP client lost its NBD connection

- **Found by** an independent test of the guest interfaces against their specifications, run by a model.
- **How it showed.** A client that read nothing for 30 s while replies were pending got a reset.
- **Cause.** `TCP_USER_TIMEOUT`, the fix of HANG-15, also limits the time at a zero window, even if the peer answers every probe.
- **Fix.** The gateway reads `TCP_INFO` once a second. It closes a connection without an acknowledgement in 30 s only if it
  has retransmitted, or two probes are unanswered.
- **Test.** `test_tcp_client_that_pauses_with_unread_replies_keeps_its_connection`.
- **Cost.** Window probes back off to 120 s, so a client that vanishes during such a pause blocks its successor for up to 4 minutes.
- **Open.** Of 50 clients that vanished within 4 s of such a pause, 49 were closed in about 30 s. For one, no successor was
  served within 120 s. That did not repeat, and its cause is unknown: the test's packet filter may have blocked the successor.
