# HANG-4: with one replica full and one down, reads fail

**Found by** a test of the promises, run by a model. After a gateway's crash, reads and overwrites failed with `ENOSPC`.

**Cause.** Such a read needs a seal, and the seal needs two replicas with the same versions. The full one had no room for the writes that it
missed. Its attempts used up the reserve, so overwrites failed too.

**Fix.** Beyond 95% of the disk, the merge before a seal stores a missed block as unknown, which takes no space. The partition counts as incomplete until
repair has fetched the data. The next 0.5% is left to guests' overwrites. The target of a move and a disk of format version 1 omit no data.

The first attempt omitted any block. The simulator showed a failed write that was then sealed with one copy, and unreadable after the loss of that disk. So a
block is omitted only if it is sealed already, a second member has its data, or an earlier attachment wrote it and a member is absent.

The simulator found three more faults in that fix:

- A merge that fitted in the reserve waited a second for a silent third member. The others are now asked only when data must be omitted.
- A second full replica reported the omitted block as having no good copy. It now reports the lack of space.
- Without room for index pages, the monitors' archive could not grow. Its entries now stay in the overlay, and the limit for pages is 96.5%.

**Cost.** In that last case the write may have been acknowledged, so a read must return it. If it was only interrupted, it is sealed with one copy until a
second replica has room, and the loss of that copy makes the block unreadable until it is written again.

[DATA-133](bug-data-133-write-sealed-with-one-copy.md) has since replaced that case with the client's report of an acknowledgement.

**Tests.** `FullDiskStoresVersionsForASealAndKeepsRoomForOverwrites`, and `with_one_replica_full_and_one_down` in `test_capacity.py`.
[HANG-18](bug-hang-18-overwrites-during-fold.md) has what still fails on a full cluster.
