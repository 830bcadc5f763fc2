# HANG-54: a vhost-user disk hung if the destination's gateway was down at the switchover (fixed in part)

- **Found by** an independent test of snapshots and migration, run by a model.
- **How it showed.** The migration completed and the socket reconnected, but no request completed.
- **Cause.** QEMU 7.2 mishandles a disconnect while its guest does not run, as in HANG-41. Its start of the device fails,
  and it does not initialize the device after the reconnect.
- **Fix.** On `SIGTERM`, the connection of a stopped device passes to the next gateway, so QEMU sees no disconnect.
- **Open.** A crash, or a stop of over 30 s, still closes the connection. QEMU then sends the gateway nothing, so only
  `stop` and `cont` revive the disk. A process that holds such sockets at all times could cover crashes, and was not tried.
- **Test.** `test_vhost_user_guest_that_is_not_running_keeps_its_connection_in_a_restart`. For the open part,
  `test_vhost_user_guest_survives_a_crash_of_the_destination_gateway`.
- **Cost.** A QEMU that starts its device during the restart blocks until the next gateway answers.
