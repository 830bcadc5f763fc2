# HANG-106: a disconnect from a stopped gateway took 30 s

- **Found by:** An independent test of the gateway's fixes, run by a model.
- **Symptom:** After `SIGTERM` without a restart, an idle libnbd client's `nbd_shutdown` took 30 s instead of 0.1 s.
- **Cause:** Since the fix of [PROMISE-52](bug-promise-52-disconnect-during-restart.md), a half-closed connection is held for the next gateway
  like any other, for the documented 30 s.
- **Fix:** If a held connection's only request is `NBD_CMD_DISC`, the holding process shuts down its sending side. It still passes the socket on, so that
  the next gateway records the disconnect and the volume keeps its address. A disconnect behind unanswered requests waits for that gateway.
- **Test:** `test_idle_client_shuts_down_while_the_gateway_is_stopped`.
