# PROMISE-74: without monitors, a restarted gateway resumed a fenced guest

- **Found by:** An independent test of clients, run by a model.
- **Symptom:** A volume is evacuated while its gateway is down. That gateway starts while the monitors are down, and resumes the old guest. It ran for
  about 0.5 s, and wrote nothing.
- **Cause:** `GuestWatcher` tested only `is_fenced()`, which is false for a continued attachment until a server refuses a request.
- **Fix:** Without a lease, each resume follows a read of one sector, as a flush does. If that chunk has no quorum, the next attempt reads another.
- **Test:** `test_guest_is_resumed_without_monitors_unless_it_is_fenced`.
