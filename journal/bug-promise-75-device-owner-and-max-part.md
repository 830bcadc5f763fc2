# PROMISE-75: no detach after `chown`, and no attach with a large `max_part`

- **Found by** independent tests of the clients and against the kernel's source, run by models.
- **Causes.** The flush opens the device, which root may not do without `CAP_DAC_OVERRIDE`. The driver refuses an index above 2^20 / (`max_part` + 1).
- **Fixes.** The documented unit has that capability. A gateway without it calls `sync`, which needs no open, and fails the detach if one of its writes
  fails meanwhile. Indexes are chosen from the range that `max_part` leaves, and an attach names the parameter if there is none.
- **Also.** `PR_SET_IO_FLUSHER` is now set even if the driver is loaded after the gateway's start.
- **Cost.** `sync` waits for every device of the machine, so another stuck one makes the detach time out.
- **Tests.** `check_device_of_other_owner_is_detached` and `check_large_max_part` in `test_kernel_device_users.py`.
