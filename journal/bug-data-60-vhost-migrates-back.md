# DATA-60: the QEMU that a vhost-user guest had left reverted a write after a migration there and back

- **Found by** an independent test of the client's fixes, run by a model.
- **How it showed.** A guest migrated to a gateway that died before its first handover, and then back. When that gateway
  started, the stale QEMU reconnected, and its pending write replaced a later one. No release had the bug.
- **Cause.** The fix of [DATA-58](bug-data-58-stale-vhost-source.md) detected only a change of the writer, and there was none.
- **Fix.** A vhost-user volume cannot be shared; see [DATA-63](bug-data-63-vhost-dirty-log.md).
- **Test.** `test_vhost_user_guest_is_refused_every_migration`.
- **Cost.** That of DATA-63.
