# HANG-242: a hung libvirtd stalls every volume of a restarted gateway (open)

- **Found by.** An independent test of the gateway and its clients, run by a model.
- **Symptom.** A gateway with TLS serves 54 NBD disks of libvirt guests, and restarts while `libvirtd` is paused. Even its volumes without a guest wait for the
  45 s that were tried. With a running `libvirtd` they serve within 0.3 s.
- **Cause, by reading.** `GuestWatcher` runs `virsh` for each disk, with a timeout of 60 s, on the event loop's 16 background threads. The TLS handshakes with
  the servers need the same threads.
- **Fix.** None has been tried.
- **Test.** `test_restarted_gateway_serves_while_libvirtd_hangs` in `tests/known_bugs/test_hypervisor_bugs.py`. It is not strict, because the handshakes can
  come first.
