# HANG-87: a paused TCP client lost its NBD connection

- **Found by** an independent test of the guest interfaces against their specifications, run by a model.
- **How it showed.** A client that read nothing for 30 s while replies were pending got a reset.
- **Cause.** `TCP_USER_TIMEOUT`, the fix of HANG-15, also limits the time at a zero window, even if the peer answers every probe.
- **Fix.** The gateway reads `TCP_INFO` once a second. It closes a connection without an acknowledgement in 30 s only if it
  has retransmitted, or two probes are unanswered.
- **Test.** `test_tcp_client_that_pauses_with_unread_replies_keeps_its_connection`.

## A client that vanishes during such a pause

- **How it showed.** It blocked its successor for up to 4 minutes after a long pause, and for over 120 s in 1 of 50 short ones.
- **Cause.** Window probes back off to 120 s. And if the client's kernel has dropped data for lack of buffer space, the probes
  are retransmissions that `TCP_INFO` counts neither as probes nor as retransmissions, so only the kernel's limit of twice the
  maximum interval applied. After 36 s, all of 20 clients with a reduced `SO_RCVBUF` were still connected, and none of 20 others.
  That probably explains the 1 of 50, whose state was not recorded.
- **Fix.** `TCP_RTO_MAX_MS` limits the interval to 15 s.
- **Test.** `test_tcp_client_that_vanishes_at_a_zero_window_is_closed`.
- **Open before Linux 6.15,** which lacks that option. The test is expected to fail there, but has not run on such a kernel.
  Closing after one unanswered probe would let one lost packet end a live client's connection.
