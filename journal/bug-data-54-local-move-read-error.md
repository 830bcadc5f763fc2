# DATA-54: a move between a server's disks made a passing read error permanent

**Found by** an independent test of membership changes, run by a model. Blocks that were unreadable on every replica for 25 s,
while added disks were being filled, gave `EIO` for good.

**Cause.** The move stored them as unknown on the target. Digests do not show unknown blocks, so it then deleted the source's intact copy.

**Fix.** The move never stores an unknown block. It fetches the same version from another member, and otherwise leaves the partition on its disk.
A move between servers retains the old copy while a replica is incomplete, and the format migration leaves an unreadable block in place.

The move's last pass, during which the copy does not vote, also had no timeout. It is now abandoned after 1 s, which doubles with each
further timeout, up to 64 s.

**Cost.** A block without any good copy keeps its partition on a draining disk until it is overwritten or deleted.

**Tests.** The scenarios `move_blocks_during_read_errors`, `drain_disk_that_returns_no_data` and `hang_target_of_locked_local_move`.
