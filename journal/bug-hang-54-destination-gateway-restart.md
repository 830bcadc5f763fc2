# HANG-54: a vhost-user disk hung if the destination's gateway was down at the switchover

- **Found by** an independent test of snapshots and migration, run by a model.
- **How it showed.** The migration completed and the socket reconnected, but no request completed.
- **Cause.** QEMU 7.2 mishandles a disconnect while its guest does not run, as in HANG-41. Its start of the device fails,
  and it does not initialize the device after the reconnect.
- **Fix.** On `SIGTERM`, the connection of a stopped device passes to the next gateway, so QEMU sees no disconnect.
  A crash, or a stop of over 30 s, still closed it. The fix of [DATA-63](bug-data-63-vhost-dirty-log.md) then removed the
  migration of vhost-user guests, so there is no such destination.
- **Test.** `test_vhost_user_guest_is_refused_every_migration`.
- **Cost.** A QEMU that starts its device during the restart blocks until the next gateway answers.
