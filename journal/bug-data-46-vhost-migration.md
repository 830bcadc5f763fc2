# DATA-46: a vhost-user guest that migrated while its gateway was down lost writes

- **Found by** an independent test of the unreleased client and gateway, run by a model.
- **How it showed.** The source's gateway was killed or restarted, and QEMU switched over before it had
  reconnected. The guest then read old data, or lost its disk. No release had the bug.
- **Cause.** (1) Requests complete out of order, and only the protocol's inflight region said which were
  pending. QEMU does not migrate that region, so the destination skipped pending requests and ran completed
  ones again. (2) The source's QEMU reconnected after the migration and restarted its queues, whose writes
  then ran a second time, over newer data.
- **Fix.** (1) The record is now in the guest's memory: the unpublished entries of the used ring name the
  pending heads, and the ring's event index marks their end. A completion exchanges two entries in steps that
  each leave the record complete. The inflight region is gone. (2) A gateway records the generation at which a
  process first starts a queue. If the other side has become the writer since, the requests that the process
  brings to a new connection fail. Refusing the connection instead would also lock out a destination that has
  not written yet.
- **Test.** `VhostUserServerTest.AnotherGatewayFindsTheIncompleteRequestsInTheGuestsMemory`,
  `test_source_of_a_migrated_guest_repeats_no_write`.
- **Cost.** A few more stores to the used ring per request. Not measured. If another program uses the
  destination before the switchover, a source that reconnects can get `EIO` for its pending requests.
- **Later.** The fix of [DATA-63](bug-data-63-vhost-dirty-log.md) removed the migration of vhost-user guests, and with it the
  detection of a stale source and its tests. `test_vhost_user_guest_is_refused_every_migration` replaces them.
