# HANG-41: a guest that was paused during a gateway's restart lost its vhost-user disk (fixed in part)

- **Found by** an independent test of the unreleased client and gateway, run by a model.
- **How it showed.** After `stop`, a restart of the gateway and `cont`, no request completed.
- **Cause.** While its guest is paused, QEMU 7.2 reconnects the socket but does not initialize the device again. With
  the feature `CONFIGURE_MEM_SLOTS` it sends only changes of the memory map, so the new gateway got no memory.
- **Fix.** QEMU is not offered that feature, and sends the whole map with each start. libblkio, which requires it, is
  recognized by setting the owner first. On `SIGTERM`, the connection of a stopped device passes to the next gateway, so
  QEMU sees no disconnect at all.
  It also does after a crash; see [HANG-70](bug-hang-70-stopped-device.md).
- **Open.** After an outage of over 30 s during the pause, that QEMU process notices no later restart either, until its guest is
  paused and resumed. The gateway has neither the guest's memory nor a channel for requests then, and QEMU does not read the
  socket, so only QEMU's monitor can help. Under libvirt the gateway uses that ([HANG-240](bug-hang-240-mixed-protocols.md)).
- **Test.** `test_paused_vhost_user_guest_continues_after_a_gateway_restart`,
  `test_vhost_user_guest_that_is_not_running_keeps_its_connection_in_a_restart`.
- **Cost.** A QEMU guest can have 8 memory regions, not 256. Each NUMA node and each DIMM takes at least one.
