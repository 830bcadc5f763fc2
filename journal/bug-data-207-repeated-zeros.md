# DATA-207: repeated zeros overwrote a later write

- **Found by** an independent test of the clients, run by a model.
- **Symptom.** A block read zeros during a long `WRITE_ZEROES`. After a restart it was overwritten, and then read zeros again.
- **Cause.** The successor repeats the request from its first piece. New writes waited only until it had *started*.
- **Fix.** Repeated NBD writes and discards stay in the [write order](write-order-across-restarts.md) until they complete.
- **Cost.** A write inside a repeated discard waits for all of it, also for a chunk without a quorum. A first version also delayed the requests behind that write.
- **Test.** `RepeatedZerosPrecedeNewWriteOfTheirLastPiece`, and `test_history_is_linearizable_through_restarts[nbd]`.

**First attempt.** Only a request that arrived after a discard's connection had closed stopped that discard. A write that was held behind a repeated discard
arrived earlier, started at the close, and was then zeroed, as an independent test, run by a model, showed. A held request now also stops the orphaned
discards that it overlaps when it starts (`OrphanedRepeatedTrimDoesNotRevertAHeldWrite`).
