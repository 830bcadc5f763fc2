# HANG-38: a reconnected client waited for another chunk

- **Found by** an independent test of the clients, run by a model.
- **How it showed.** A closed connection left a write across two chunks, one of them without a quorum.
  Requests for its blocks in the other chunk waited too.
- **Cause.** The gateway held every request that overlapped any part of an orphaned write.
- **Fix.** It submits a write in one part per chunk, and holds only requests that overlap a pending part.
  A discard reports each piece that it writes, and an orphaned one starts no further piece once a later request overlaps it.
- **Test.** `NbdServerTest.HoldsNoRequestForAChunkInWhichTheOrphanHasCompleted`,
  `test_discard_holds_only_the_chunks_without_a_quorum[orphaned]`.
- **Cost.** A guest's write counts once per 4 MiB chunk, for the IOPS limit and in the metrics.
