# DATA-204: a kernel device repeated a write over one of a migration's other side

- **Found by** an independent test of the clients, run by a model.
- **Symptom.** The holder's gateway ended with an unanswered write. The standby took over and overwrote the block. When the first gateway returned, the block reverted.
- **Cause.** The kernel repeats writes on a new connection, where they looked new, so the check of [DATA-61](bug-data-61-repeated-write-in-migration.md) did not apply.
- **Fix.** The device's [write log](write-order-across-restarts.md) has the generation in which each write started. A write of a logged range fails if another gateway
  has been the writer since.
- **Wrong guess.** The first version also failed the writes that the old gateway had not read. They cannot have taken effect, and a destination that only reads
  becomes the writer at each handover, so a restart during an ordinary migration would have given the guest `EIO`.
- **Also.** A stale write no longer fails the reads and the other writes that wait beside it.
- **Cost.** In that case a new write of the same range may fail too, for up to about 3 s after the restart.
- **Test.** `test_history_is_linearizable_through_a_migration`, and `WriteLogTest`.
