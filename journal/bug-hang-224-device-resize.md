# HANG-224: a resize froze a device, and a restart then deadlocked the gateway

- **Found by** an independent test against the source of Linux 6.12, run by a model.
- **Symptom.** A volume was resized while one request waited for a quorum. All its requests stalled. A stopped gateway could then not exit, and kept its lock.
- **Cause.** `nbd_set_size` freezes the queue and waits uninterruptibly for every request, holding the locks that a reconnect needs. Only the
  present socket can answer them.
- **Fix.** `DeviceResizer` starts the resize after three consecutive barriers, each of which ends when the earlier requests have completed. While the
  kernel has requests that the executor lacks, as after a reconnect, no barrier counts. During the resize the rate limit admits what waits, and
  `SIGTERM` and a detach wait. The write of `queue/io_timeout`, which also freezes the queue, runs in a child process.
- **Cost.** A device grows at least 60 ms later, up to 3 s later after a reconnect under load, and not while a request is stuck.
- **Test.** `check_growth_waits_for_stuck_request` in `test_kernel_device_users.py` checks the order on Linux 6.1, which does not freeze.

**First attempt.** No barrier checks the requests that arrive during the last one, and a rate limit prolonged that barrier to the delay of its whole
queue. An independent test, run by a model, froze a device with `--iops 1` and four readers, in an order that 0.3.0 passed. The rate limit now admits the
waiting requests when the last barrier starts, so it lasts one request's latency (`check_rate_limit_does_not_hide_stuck_request`). They are still charged,
so the next requests wait longer once. Admitting them at every barrier would triple that delay.

## What remains

The kernel has no way to resize only if the queue is empty. A request can lose its quorum between the last barrier and the freeze, and then
stalls its device until the quorum returns. If the gateway crashes or gets `SIGKILL` while a freeze has unanswered requests, the deadlock remains.
Otherwise that window is one request's latency. No test shows it, because it needs Linux 6.12 and that timing.

| Option | Verdict |
|---|---|
| Resize in a child process | The successor starts, but no device can reconnect, because the child holds the netlink lock. |
| A request timeout and a short reconnect timeout during the resize | It ends the deadlock with `EIO`, but also fails a request that merely waits for a quorum. |
| Resize only when the device is idle | A device under steady load would never grow. |
| A relay process that holds the socket during the resize, and repeats the requests to a successor | It would close the window. Not built: entering and leaving it by reconnects stalls each resize under load for 2 to 4 s, and passing the live socket needs a second handoff protocol. |
