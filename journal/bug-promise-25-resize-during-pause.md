# PROMISE-25: a vhost-user guest never saw a resize that happened during its pause

- **Found by** an independent test of the guest interfaces, run by a model.
- **How it showed.** After `stop`, `volume resize` and `cont`, the guest kept the old size, even after a reboot.
- **Cause.** The gateway counted the size as reported when it had sent the notice, which QEMU ignores while its device is stopped.
- **Fix.** The size counts as reported only when the front end reads it. Until then each start of the device repeats the notice.
- **Test.** `test_vhost_user_guest_sees_a_resize_during_its_pause`.
- **Cost.** None known.
