# HANG-50: after a crash, one damaged block stalled the reads of its whole chunk

- **Found by** an independent test of the servers, run by a model.
- **How it showed.** One replica missed a write, the second's copy of it was damaged, and the third was away. After a
  gateway's crash, reads of the chunk's other blocks waited for that server.
- **Cause.** A read needs a seal, and a seal decides every block of the chunk. Neither decision about the damaged block is
  safe: the older data may undo an acknowledged write, and the unknown block may replace the last good data with a write
  that was never acknowledged. The fix of [DATA-48](bug-data-48-absent-good-copy.md) extended the wait to removed servers.
- **Fix.** When a merge fails for that reason, a read asks a quorum, writes what it returned under the attachment's own
  version, and returns only blocks with such a version. That outranks an interrupted write on the absent server as a seal
  would. The rewrite is left out if a write to those blocks or a seal has begun since the read did. The servers are
  unchanged, and the damaged block still waits.
- **Open.** A clone and a volume with a pending snapshot still wait, and so does block status. An absent block of a clone
  would have to be copied from its origin, and a rewrite above a snapshot would not decide the snapshot's content.
- **Test.** `test_intact_blocks_are_read_after_a_crash_while_the_only_good_copy_is_absent`, and in `ReadMachineTest`,
  `ReturnsBlocksOfABlockedChunkOnlyWithItsOwnVersion` and `DoesNotRewriteAfterASealWasSent`. A temporary build that took this
  path at every reconciliation gave no wrong answer in 2,500 simulated schedules. For the open part,
  `test_intact_block_is_read_while_a_snapshot_waits_for_the_only_good_copy` is expected to fail.
- **Cost.** In that state, the first read of a block is also a write. It takes space if a snapshot holds the block.
