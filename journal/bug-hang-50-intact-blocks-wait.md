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
- **Clones** waited at first, because an absent block must not be rewritten as zeros. Such a read now ends, `CloneOverlay` fetches the range
  from the origin, and the repeated read rewrites its absent blocks with that content. The repetition asks a quorum again, so the conditions
  for a rewrite are unchanged. If the origin's block is lost, the absent blocks wait for the seal. The fetch covers the whole range of the
  read, so it also waits if the origin has an unavailable block there.
- **Block status** waited too. It now reports the chunk as data, which is never wrong, once the merge is blocked and a member is unresponsive.
  The first condition alone also holds if a member was late for one round, and `scrub --wait` uses block status to reconcile chunks.
- **Open: under a pending snapshot** the read still waits, unless this attachment has written the blocks. The absent server may hold an
  interrupted write in the snapshot's layer. If a read returned the older data, and the later merge took that write, the snapshot would hold
  data that the volume has been seen not to have. The options, of which none was built:

  | Option | Why not |
  |---|---|
  | Rewrite in the top layer, as otherwise | It does not outrank the interrupted write for a reader of the snapshot. |
  | Rewrite in the snapshot's layer too | Each pending layer needs its own content and write. A lower layer would get a higher version than the data above it, which the protocol excludes. |
  | Fail the snapshot | That is the operator's decision. `snapshot delete` ends the wait. |

- **Test.** `test_intact_blocks_are_read_after_a_crash_while_the_only_good_copy_is_absent`, and in `ReadMachineTest`,
  `ReturnsBlocksOfABlockedChunkOnlyWithItsOwnVersion` and `DoesNotRewriteAfterASealWasSent`. A temporary build that took this
  path at every reconciliation gave no wrong answer in 2,500 simulated schedules. `test_unsealed_chunks.py` and
  `RewritesAbsentBlocksWithTheOriginsContent` cover clones and block status. With ten failed rounds forced before each seal, 900 seeds of
  `random_snapshots` fetched from an origin 260 times and gave no wrong answer; five exceeded the stall limit, which those rounds make likely.
  For the open part,
  `test_intact_block_is_read_while_a_snapshot_waits_for_the_only_good_copy` is expected to fail.
- **Cost.** In that state, the first read of a block is also a write. It takes space if a snapshot or an origin holds the block.
