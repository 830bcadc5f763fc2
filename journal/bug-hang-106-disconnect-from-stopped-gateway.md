# HANG-106: a disconnect from a stopped gateway takes 30 s

- **Found by:** An independent test of the gateway's fixes, run by a model.
- **Symptom:** After `SIGTERM` without a restart, an idle libnbd client's `nbd_shutdown` took 30 s instead of 0.1 s.
- **Cause:** Since the fix of [PROMISE-52](bug-promise-52-disconnect-during-restart.md), a half-closed connection is held for the next gateway
  like any other, for the documented 30 s.
- **Decision:** It stays as a cost of that fix, without which writes before the disconnect were dropped. The holding process does not parse NBD,
  so it cannot tell whether the unread input has any. No fix was tried, and no test covers the delay.
