# HANG-116: a guest that exceeds 8 memory regions during an outage loses its vhost-user disk (open)

- **Found by** an independent test of release 0.2.0's guests, run by a model.
- **How it shows.** Eight DIMMs were added while the gateway was down. The disk never returned, and `stop` and `cont` crashed QEMU 7.2.
- **Cause.** QEMU refuses a ninth region only while it is connected. When it reconnects, it logs "vhost backend memory slots limit is less
  than current number of present memory slots" once, and the device stays down.
- **Why it stays.** `CONFIGURE_MEM_SLOTS` would raise the limit, but with it QEMU sends each region only once, so every guest that is paused
  during a restart would lose its disk ([HANG-41](bug-hang-41-paused-guest.md)). The gateway cannot offer it only to those that need it, because QEMU
  asks for the features before it names any region. A fix would pass the regions' descriptors to the next gateway with an idle connection.
  That would still lose the disk of every guest that is paused during an outage of over 30 s, which the gateway can now repair under libvirt
  only because QEMU sends the whole map at each start.
- **Test.** `test_vhost_user_guest_survives_eight_new_dimms_during_an_outage`, an expected failure.
