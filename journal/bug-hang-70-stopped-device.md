# HANG-70: a vhost-user guest lost its disk if its gateway ended while the device was not started (fixed in part)

- **Found by** an independent test of the guest interfaces, run by a model.
- **How it showed.** The disk hung after (1) a crash during the guest's boot, (2) a `SIGTERM` while a reboot waited for a
  write without a quorum, or (3) a second crash while QEMU was reconnecting.
- **Cause.** QEMU 7.2 skips its cleanup at a disconnect unless the device is started, as in
  [HANG-41](bug-hang-41-paused-guest.md). The gateway passed a connection on only at `SIGTERM`, and only if all queues had stopped.
- **Fix.** A child process holds a copy of each connection while its device is stopped or stopping, and passes it to the
  gateway that follows a crash. A pending stop of a queue is answered by that gateway. The interrupted requests stay
  in the used ring for the next start.
  QEMU's reset waits for that gateway, so the first reproduction of (2), which started it only after the reset, ran into
  the 30 s limit. It passes if it starts the gateway first.
- **Open.** Case (3), a crash within one control message or a device's start, and an outage of over 30 s still close the
  connection. A socket that the gateway has not accepted cannot be passed on, and a longer wait would block all of QEMU.
  Under libvirt the gateway restarts such a device ([HANG-240](bug-hang-240-mixed-protocols.md)), except in case (3): QEMU has then
  discarded the device's state, and never initializes it again.
- **Test.** `test_vhost_user_guest_that_is_not_running_keeps_its_connection_in_a_restart`,
  `test_vhost_user_guest_survives_a_restart_while_its_device_stops`. The expected failure of case (3) is
  `test_vhost_user_guest_survives_a_crash_while_qemu_connects`.
- **Cost.** One more process per gateway with vhost-user guests, and three messages to it per control message of a stopped
  device. If it stalls, one gateway thread waits for a second and then kills it.
