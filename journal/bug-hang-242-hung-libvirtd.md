# HANG-242: a hung libvirtd stalled every volume of a restarted gateway

- **Found by.** An independent test of the gateway and its clients, run by a model.
- **Symptom.** A gateway with TLS serves 54 NBD disks of libvirt guests, and restarts while `libvirtd` is paused. Even its volumes without a guest wait for the
  45 s that were tried. With a running `libvirtd` they serve within 0.3 s.
- **Cause.** `GuestWatcher` ran `virsh` for each disk, with a timeout of 60 s, on the event loop's 16 background threads. TLS handshakes and the setup of kernel
  devices need the same threads.
- **Fix.** `virsh` has a pool of its own per loop. One guest gets at most two of its 16 threads, so a hung QEMU with many disks delays no other guest either.
- **Test.** `test_restarted_gateway_serves_while_libvirtd_hangs`.
