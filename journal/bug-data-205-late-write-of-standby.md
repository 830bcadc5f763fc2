# DATA-205: a standby applied a closed connection's write over the holder's later one

- **Found by** an independent test of the clients, run by a model.
- **Symptom.** A standby's client sent a write and `NBD_CMD_DISC`, and closed. The holder then overwrote the block, and the standby reverted it.
- **Cause.** `has_other_writer_since` asked when the other side *became* the writer. A holder that attaches again, as after a restart, stays the writer in later generations.
- **Fix.** It asks whether the other side has *been* the writer in that generation or later: it still is, or this side took over afterwards. No record changes, so it
  also holds before an upgrade is finalized.
- **Rejected.** Advancing `writer_generation` at each attach needs new monitors, and would make a writer's own restart look like another writer's.
- **Cost.** The stricter test would drop the final writes of a connection that was idle since a migration. The gateway therefore notes at least every 5 s that a Unix connection is still open.
- **Test.** `test_history_is_linearizable_through_a_migration`.
