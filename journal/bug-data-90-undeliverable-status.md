# DATA-90 and DATA-96: vhost-user requests that should not have completed or run

**Found by** independent tests, run by models. A guest saw 20 of 20 synchronous writes succeed, and none was stored.

**Cause of DATA-90.** A request whose status byte lay outside the mapped memory was put on the used ring all the same. The guest
read the byte's earlier value, which means success.

**Fix.** Such a request is never completed. Its queue stops, and the gateway logs it. Completing it with an error is impossible,
since the status byte is the only place for one.

**DATA-96** was a list of departures from the specification. Stopping a ring that was never enabled ran its recovered writes,
requests wrote to a removed memory region, and a front end that set the owner first escaped the check for a second guest. Those
are fixed, as is the handling of ring bases, error eventfds, polled rings and failed messages.

**Tests.** `src/gateway/vhost_user/server_test.cc`.
