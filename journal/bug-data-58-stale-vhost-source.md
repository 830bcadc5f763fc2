# DATA-58: the source QEMU of a finished migration reverted writes after the destination had detached

- **Found by** an independent test of snapshots and migration, run by a model.
- **How it showed.** A vhost-user guest migrated while its gateway was down, and later its new gateway detached. When the
  old gateway started, the old QEMU reconnected, and its pending write replaced a newer block. No release had the bug.
- **Cause.** Such requests failed only while the other gateway was still a member and the writer. Alone, the old gateway
  attached and became the writer. Requests that found an attachment were not checked at all.
- **Fix.** The catalog also keeps the generation in which the previous writer began, and each request is checked before
  it starts. A guest whose requests run on a later attachment advances its recorded generation, so a cancelled migration
  does not fail the requests of a later reconnect.
- **Test.** `test_source_of_a_migrated_guest_repeats_no_write`, `test_source_reconnects_after_a_cancelled_migration`.
- **Cost.** If another program has used the destination, and the source's guest sends no request between then and its
  gateway's restart, the requests that it sends during the restart get `EIO`.
- **Later.** The fix of [DATA-63](bug-data-63-vhost-dirty-log.md) removed the migration of vhost-user guests, and with it the
  detection of a stale source and its tests. `test_vhost_user_guest_is_refused_every_migration` replaces them.
