# HANG-74: a full replica could not fetch the partial discards that it had missed

**Found by** an independent test of the fix of [HANG-18](bug-hang-18-overwrites-during-fold.md), run by a model. On a full cluster, a server that was
stopped during 100 partial discards of shared blocks never caught up.

**Cause.** A client's partial discard could use part of the reserve, but the repair of the same blocks could not.

**Fix.** A replica's merges have the same limit as partial discards. It is 93.5%, not 94%, so that repair leaves room for the index of other discards.

**Cost.** A repair or a rebuild that does not fit now fills a disk to 93.5%, and so can use up the room for partial discards.

**Test.** `test_discards_of_parts_of_shared_blocks_succeed_on_a_full_cluster` stops a server during the discards.
