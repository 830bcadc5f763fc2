# HANG-67: a monitor took 33 s to exit on `SIGTERM`

- **Found by:** A test run by a model, which saw it once. The reproduction took over 15 s.
- **Symptom:** A monitor that was stopped while API requests ran, and no other monitor could lead, took 15 s or more to exit.
- **Cause:** It waited for those requests. Each of their calls retried the absent monitors for 15 s, and the three thread pools
  were stopped one after the other.
- **Fix:** The process exits 5 s after its event loop has stopped. A request that still runs then ends as in a crash, and its
  caller [repeats it](../docs/integrate/api.md#retries).
- **Test:** `test_last_monitor_exits_while_an_api_request_runs`.
