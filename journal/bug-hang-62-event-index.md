# HANG-62: a guest could not boot from a vhost-user disk with 256 descriptors

- **Found by** an independent test of the guest interfaces, run by a model.
- **How it showed.** With `queue-size=256`, the guest reset at "Booting from Hard Disk". No release had the bug.
- **Cause.** The gateway kept the end of its record of pending requests in the used ring's event index, even if the driver
  had not negotiated one. SeaBIOS has its queue's size at that address.
- **Fix.** Without event indexes, each pending entry has a mark, and the last mark is the end. While the last entry is
  published, the ring's flag replaces its mark, and one store clears that flag and advances the index. Completing such a
  driver's requests in order would need no record, but one stalled partition would then stop its queue.
- **Test.** `test_firmware_boots_from_a_vhost_user_disk_with_its_largest_queue`, and `VhostUserServerTest` with and without
  event indexes.
- **Cost.** A few more stores per request of such a driver. Not measured.
