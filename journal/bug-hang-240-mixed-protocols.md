# HANG-240: a gateway's crash hangs the vhost-user disks of a guest that also has NBD disks (open)

- **Found by.** An independent test of the gateway and its clients, run by a model.
- **Symptom.** A libvirt guest writes to three vhost-user and two NBD disks. Its gateway is killed, and starts 0.25 to 5 s later. The NBD disks continue, and
  the others hang until `virsh suspend` and `virsh resume`. It showed at the first crash in 5 of 5 runs. With two disks most crashes were harmless, and with
  only vhost-user disks all 20 were.
- **Cause, by reading.** The NBD error pauses the guest before QEMU 7.2 handles the closed vhost-user socket, so QEMU skips that cleanup. `GuestRecovery` then
  resumes the guest before QEMU's next reconnect, which comes once a second, and QEMU logs `vhost start failed`. The order inside QEMU is inferred from that
  log.
- **Fix.** None has been tried.
- **Test.** `test_vhost_user_disks_beside_nbd_disks_survive_a_crash` in `tests/known_bugs/test_hypervisor_bugs.py`. It is not strict, because QEMU may notice
  the sockets in either order.
