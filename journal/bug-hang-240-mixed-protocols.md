# HANG-240: a gateway's crash hung the vhost-user disks of a guest that also had NBD disks

- **Found by.** An independent test of the gateway and its clients, run by a model.
- **Symptom.** A libvirt guest writes to three vhost-user and two NBD disks. Its gateway is killed, and starts 0.25 to 5 s later. The NBD disks continue, and
  the others hang until `virsh suspend` and `virsh resume`. It showed at the first crash in 5 of 5 runs. With two disks most crashes were harmless, and with
  only vhost-user disks all 20 were.
- **Cause.** The NBD error pauses the guest before QEMU 7.2 handles the closed vhost-user socket. QEMU then skips its cleanup and ignores that socket for good:
  it reconnects, but sends nothing until the device starts again. `GuestRecovery` resumed the guest before that reconnect, so the start failed.
- **Fix.** If a vhost-user connection of a running libvirt guest stays silent, the gateway suspends and resumes the guest, which starts the device.
- **Rejected.** Delaying the resume until QEMU has reconnected. That QEMU would still miss every later restart, even one by `SIGTERM`.
- **A hazard.** A device whose initialization has failed is just as silent, and QEMU crashes when it starts one ([HANG-116](bug-hang-116-memory-regions-during-outage.md)).
  Only an initialized device blocks migrations, so the gateway first compares the number of those blockers with that of the devices.
- **Cost.** One more short pause, about a second after the restart. Such a QEMU does not pass its channel for size changes again, so the gateway keeps
  each one across a restart. After an outage of over 30 s, the guest sees a later resize only once QEMU is restarted. An operator's suspend within the milliseconds between the check and the resume is undone.
- **Test.** `test_vhost_user_disks_beside_nbd_disks_survive_a_crash` and `test_guest_whose_device_failed_to_initialize_is_not_suspended`.
