# DATA-62: the old QEMU reverted writes after a vhost-user guest had migrated within one machine

- **Found by** an independent test of the guest interfaces, run by a model.
- **How it showed.** A guest migrated to a second QEMU on the same socket while the gateway restarted. The old QEMU
  reconnected and repeated a write that the guest had since overwritten. No release had the bug.
- **Cause.** A stale QEMU was detected only by another gateway having become the writer.
- **Fix.** Such guests no longer migrate; see [DATA-63](bug-data-63-vhost-dirty-log.md). QEMU's own refusal lapses while it
  is disconnected, so the gateway also refuses a second QEMU for as long as the first one runs. It keeps that record across
  restarts. It cannot tell apart processes in a pid namespace that it does not see.
- **Test.** `test_vhost_user_guest_is_refused_every_migration`.
- **Cost.** Two QEMU processes cannot share a writable volume over vhost-user.
