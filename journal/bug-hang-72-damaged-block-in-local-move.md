# HANG-72: a damaged block prolonged the pause of a move between disks

**Found by** an independent test of the fix of [DATA-54](bug-data-54-local-move-read-error.md), run by a model. One server was silent, a block was damaged
on the other two, and a disk was added to a server over 85% full. Writes stalled for 1, 2, 4 and then 8 s, and the disk got no partition.

**Cause.** Every pass tried to fetch the block again, also the last one, during which the batch does not vote. It asked the silent member too.

**Fix.** A partition with a block that cannot be fetched is left out of the batch's later passes, and a silent member is not asked.

**Cost.** After a passing read error on all replicas, the partition waits for a later batch.

**Test.** The scenario `move_unreadable_blocks_beside_silent_member`.
