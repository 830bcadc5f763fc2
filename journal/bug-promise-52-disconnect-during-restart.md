# PROMISE-52: a disconnect during a gateway's restart fails the unanswered requests

- **Found by** an independent test of the clients, run by a model.
- **How it showed.** libnbd got `ECONNRESET`, and `nbdcopy` exited with 1. No acknowledged write was lost.
- **Cause.** libnbd shuts down its sending side after `NBD_CMD_DISC`. The process that holds the connections took that for a close.
- **First fix.** It used the gateway's own test, which tells the two apart on a Unix socket. That left TCP, where they look alike,
  and a stopping gateway that had read `NBD_CMD_DISC`, and so released the client, but could not answer a request.
- **Fix.** A closed connection is passed on too, unless its input is too short for a request and `NBD_CMD_DISC`. The next gateway
  treats it as in [PROMISE-47](bug-promise-47-writes-before-disconnect.md), so its writes precede a successor's. If its socket is
  gone, a closed socket pair stands for it. A client is released when its connection ends, so only one gateway releases it.
- **Tests.** `test_nbd_disconnect.py`, on a Unix socket and on TCP, and `NbdServerTest.SavedSessionKeepsFinalWrites`.
