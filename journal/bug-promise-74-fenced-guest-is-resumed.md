# PROMISE-74: without monitors, a restarted gateway resumes a fenced guest (open)

- **Found by:** An independent test of clients, run by a model.
- **Symptom:** A volume is evacuated while its gateway is down. That gateway starts while the monitors are down, and resumes the old guest. It ran for
  about 0.5 s, and wrote nothing.
- **Cause, by reading:** `gateway/libvirt/guest_watcher.cc` tests only `is_fenced()`, which is false for an export that was resumed from its
  checkpoint until a server refuses a request.
- **Fix:** None has been tried.
- **Test:** `test_fenced_guest_stays_paused_without_monitors`, an expected failure.
