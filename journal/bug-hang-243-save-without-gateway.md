# HANG-243: a save that starts while the gateway is down crashes a vhost-user guest's QEMU (fixed in part)

- **Found by.** An independent test of bugs that a review had suspected, run by a model.
- **Symptom.** The gateway of a running vhost-user guest is down, and QEMU 7.2 accepts `migrate` to a file. When the gateway returns during that save, QEMU ends
  with `SIGSEGV`. Without the save, the guest continues.
- **Cause.** The gateway offers no dirty log, so QEMU adds a migration blocker when it connects. That fails during a migration. By QEMU's source,
  `vhost_dev_init` then frees the blocker, and `vhost_dev_cleanup` frees it again. Any back end without a log causes this.
- **Fix.** A restarted gateway does not listen while the guest's process has a thread named `live_migration`. libvirt makes QEMU name its threads.
- **Open.** A QEMU without `-name debug-threads=on`, and a save that starts in the second between the gateway's start and QEMU's reconnect. No message
  that precedes the crash reveals a migration. Closing the connection before the first reply loses the disk ([HANG-70](bug-hang-70-stopped-device.md)),
  and offering a log lets a guest arrive with wrong memory ([DATA-63](bug-data-63-vhost-dirty-log.md)).
- **Test.** `test_vhost_user_guest_survives_a_save_that_starts_without_its_gateway`: under libvirt in `tests/cluster/`, and without it as an expected failure.
