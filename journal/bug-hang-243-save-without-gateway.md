# HANG-243: a save that starts while the gateway is down crashes a vhost-user guest's QEMU (open)

- **Found by.** An independent test of bugs that a review had suspected, run by a model.
- **Symptom.** The gateway of a running vhost-user guest is down, and QEMU 7.2 accepts `migrate` to a file. When the gateway returns during that save, QEMU ends
  with `SIGSEGV`. Without the save, the guest continues.
- **Cause, by reading.** The gateway offers no dirty log, so QEMU refuses a migration, but only while it is connected. The restarted gateway accepts the
  reconnection during the migration. The crash is inside QEMU, and was not traced.
- **Fix.** None has been tried.
- **Test.** `test_vhost_user_guest_survives_a_save_that_starts_without_its_gateway` in `tests/known_bugs/test_hypervisor_bugs.py`.
