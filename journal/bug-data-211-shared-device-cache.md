# DATA-211: the detach of a shared device dropped a completed buffered write

- **Found by** an independent test of the documented limits, run by a model.
- **Symptom.** The detach succeeded, and the other side of the migration read zeros.
- **Cause.** The gateway skipped the flush of a shared volume, assuming `cache="none"`, because an open may read and so take the volume from the other side.
- **Fix.** It always flushes. Without dirty pages that sends no request.
- **Rejected.** Skipping the open if the kernel's counters show no request: with `max_part=0` a device can have dirty pages before its first request.
- **Cost.** The first open since the attach or a resize reads the partition table, which costs one handover, and waits while the other gateway is down.
- **Test.** `check_shared_device_writes_cached_data` in `test_kernel_device_users.py`.
