# DATA-227: `disk erase` destroyed a needed disk after a recovery

- **Found by** an independent test of operations, run by a model.
- **Symptom.** The outdated archive showed a server as drained. It had received partitions since, and `disk erase` overwrote them.
- **Cause.** The command trusted the server's partition count. The monitors' own release of a disk also checks for unconfirmed rows and a missing inventory.
- **Fix.** The query that precedes every erasure fails while a row is unconfirmed, or the disk's server has not sent its inventory. It comes before the
  query for the counts, so rows cannot be confirmed between the two.
- **Cost.** After such a recovery, a drained server must start once, or be removed, before its disks can be erased.
- **Test.** `test_disk_is_not_erased_before_its_server_has_listed_its_copies`.
