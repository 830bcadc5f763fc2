# DATA-63: a vhost-user guest arrived with outdated pages if its gateway restarted during the migration

- **Found by** an independent test of the guest interfaces, run by a model.
- **How it showed.** The source's gateway restarted during a migration, which completed normally. Buffers into which the
  guest had read a block held their earlier content at the destination. No release had the bug.
- **Cause.** The gateway marked the pages that it changed in a shared log. At a disconnect QEMU drops that log unread.
- **Fix.** Migration of vhost-user guests, which was never released, is removed. Marking all pages after a reconnect
  would not cover a crash that the switchover follows before any reconnect. The gateway offers no log, so QEMU refuses to
  migrate, and the monitors refuse to share a volume that either side exports with vhost-user.
- **Test.** `test_vhost_user_guest_is_refused_every_migration`. The tests of the removed feature went with it. In the fault
  harness, a vhost-user volume changes to NBD for each migration.
- **Cost.** A guest that must migrate, or be saved to a file, needs NBD, which is slower. The example control panel uses NBD.
