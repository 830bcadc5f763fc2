# HANG-28: one block without a good copy stopped rebuilds and flattening

- **Found by:** Independent tests of replication and of snapshots, run by models.
- **Symptom:** A new replica never became synchronized, so the third death stalled another volume. A flatten never ended
  although the clone had overwritten the block.
- **Cause:** A merge never copied an unknown block. A drain waited for complete copies. The flatten read blocks of the
  origin that the clone had replaced.
- **Fix:** A merge asks the other members. If all answer, none offers the block, and a majority of the replicas has it as
  unknown, it stores the block as unknown. Copying it in every case would let one damaged, unacknowledged write replace
  acknowledged data. A drain begins beside incomplete copies. A flatten that meets damage copies only the blocks that
  the clone lacks.
- **Tests:** `rebuild_with_lost_blocks`, `test_lost_block_does_not_stop_the_rebuilds_of_its_partition`,
  `test_clone_that_overwrote_a_lost_block_is_flattened`.
- **Open:** A rebuild waits if one survivor has the block as unknown and the other lacks it. Counting the absent server
  as having no good copy [lost data](bug-data-48-absent-good-copy.md). A removed server that returns with the block cannot be told from one that never
  does, so ending the rebuild needs either an operator's acceptance of that loss, or repair from a copy outside the row.
  Neither exists. The new replica meanwhile receives every other block and all writes. Refilling a disk on the same server waits for two
  complete copies. Both proceed once the block is overwritten.
- **Why the client cannot narrow it.** While both survivors run, the rebuild stalls no guest request. Only the commit of the move waits, and
  it removes the server that has the only good copy from the row. A client could end the wait only by writing that block, with content that
  it does not have.
