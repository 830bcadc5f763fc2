# DATA-75: a confirmed recovery restored a map from before moves

- **Found by:** An independent test of the recovery's guards, run by a model.
- **Symptom:** etcd was lost while all five witnesses were down. After `cluster recover --confirm-data-loss`, acknowledged blocks read as
  zeros with health `ok`, although every server returned with intact disks.
- **Cause:** The best archive was a former witness's, from before a drain or an expansion. Its rows named servers that had deleted their
  copies. Those created empty ones, which voted.
- **First fix:** A server's offer lists its partitions. The leader refuses an archive, even with a confirmation, if a server with intact disks
  and a later epoch has left one of its rows. For the servers that report too late, and for `accept-loss` on a restored etcd: a server whose
  epoch jumps by a recovery's gap, and that is then a replica without a copy, creates the copy as failed.
- **Second fix:** If none of the servers that a partition has left reports in time, the old map is still restored. A server that had left
  but not yet deleted its copy then voted with outdated data. A row with two deleted copies stalled, `accept-loss` did not find the copies on
  the move's targets, and targets that had joined after the archive were refused for good.
  - Each disk's record has the epoch and the partitions that the server has left. After the epoch's jump, a replica among them is marked as
    failed. This also works if the first disk is absent.
  - In a recovered cluster, a server reports its copies with data in rows of which it is no member. The leader records those that it does not
    know as retained and yet to be merged. Status names them, nothing deletes them, and `accept-loss` merges them directly after the voters.
  - A server that a recovered cluster does not know continues from the registration on its disks.
- **Cost:** If a server reports such a move in time, no recovery is possible without a later archive. If only the beginning of a move was
  lost, status still asks for `accept-loss`, because the leader cannot tell that it never committed. Each disk's record has one more bitmap.
- **Left open by both:** All of these need `--confirm-data-loss` while every witness is missing. The first, and the failed check of the second, were observed; the
  rest follows from the code.
  - A server that has been down since before it left a row votes with older data, until a target has reported and `accept-loss` has run. No
    fix is possible while the targets are down, because no running process knows of the move. A seal in that time makes the older data final.
  - A server that was stopped cleanly and started after the archive has dropped the archive's incarnation from its records, so its disks
    fail the rollback check. Copies from lost moves are not found on those disks, nor on a disk that was added after the archive. A fix would
    have to relax the rollback check, which protects every restart, and was not attempted.
  - The mark is missed if the disk with the outdated copy is absent from the recovery until the server's next restart.
  - The second fix needs a finalized upgrade.
- **Wrong guess:** "No running process knows of the move." The second of two drained replicas was a source of the first move. It knew, but
  had not stored it.
- **Final fix:** [Stored rows](stored-rows.md) replace both fixes. A partition serves once a majority of its latest row has reported, and a
  lost move needs no `accept-loss`.
- **Tests:** `test_outdated_map.py`, `row_recovery_scenarios.cc` and `spec/row_recovery.pml`.
