# DATA-86: a deferred merge changes a snapshot

- **Found by:** an independent test of the latest fixes, run by a model. It is a regression of the fix of
  [DATA-84](bug-data-84-unmerged-copies-dropped.md).
- **Symptom:** After a confirmed recovery that lost a move, `accept-loss` ran while the move's targets were down, and a snapshot was taken. Once
  they were up, a second `accept-loss` changed that snapshot's content without a warning.
- **Cause:** `is_merge_deferred` keeps those copies for a later merge, which adds their writes to layers that snapshots have since frozen.
- **In 0.2.0** no fix was tried. The fix of DATA-84 stays, because without it those acknowledged writes are lost for good.
  Start the targets before the first command, or export such snapshots again in full after the second.
- **Test:** The expected failure `test_deferred_merge_changes_no_snapshot`.

**Closed** by [rule R13](bug-data-92-accept-loss-forks-volume.md). No copy is merged after the partition has served.
