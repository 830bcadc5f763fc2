# DATA-75: a confirmed recovery restored a map from before moves (fixed in part)

- **Found by:** An independent test of the recovery's guards, run by a model.
- **Symptom:** etcd was lost while all five witnesses were down. After `cluster recover --confirm-data-loss`, acknowledged blocks read as
  zeros with health `ok`, although every server returned with intact disks.
- **Cause:** The best archive was a former witness's, from before a drain or an expansion. Its rows named servers that had deleted their
  copies. Those created empty ones, which voted.
- **Fix:** A server's offer lists its partitions. The leader refuses an archive, even with a confirmation, if a server with intact disks
  and a later epoch has left one of its rows. For the servers that report too late, and for `accept-loss` on a restored etcd: a server whose
  epoch jumps by a recovery's gap, and that is then a replica without a copy, creates the copy as failed.
- **Cost:** After such a move, no recovery is possible without a later archive, just as if there were no archive at all.
- **Open:** If none of the servers that a partition has left reports in time, the old map is still restored. A row with two deleted copies
  then stalls, and `accept-loss` does not find the copies on the servers that the partition had moved to. By the code, a server that has left
  but not yet deleted its copy votes with outdated data, and one whose first disk is absent at its next start can miss the jump of the epoch.
  A fix needs the servers to store the rows that they have left.
- **Tests:** `test_outdated_map.py`, and the expected failure `test_moved_partition_is_readable_after_a_recovery_of_an_older_map`.
