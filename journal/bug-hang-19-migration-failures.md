# HANG-19: a migration waited for a failed peer (fixed in part)

- **Found by** an independent test of the clients, run by a model.
- **How it showed.** (1) A holder that had only read served nothing after its first write while the monitors
  were down. (2) Both sides waited if the monitors failed during a handover. (3) The standby never took over
  from a holder that died before it learned of the standby.
- **Cause.** (1) The holder detached to become the writer. (2) It detached after a long drain, whatever had
  become of the monitors. (3) A dead holder cannot be told from a paused one, which would have taken the fence as
  permanent, and whose unordered writes could not be repeated.
- **Fix.** (1) After an orderly handover the new holder is the writer at once. (2) A holder detaches only if
  the monitors have answered it within the last second, and its drain is bounded. (3) A gateway always orders
  overlapping writes. If it is fenced after its lease has ended, it asks the monitors whether it is now the
  standby. So the monitors allow the takeover, except from a gateway of release 0.1.0.
- **Open.** Both sides wait if the monitors fail between the detach and the next attach. The holder cannot
  continue then, because its detach may have marked the volume clean, and the next attachment would reconcile
  nothing. An unclean detach would cost a sweep per handover, and would not close the gap: if the monitors
  commit the attach and fail before their reply, the holder is fenced and the standby has no generation. A gateway that took over only for
  reads needs the monitors for its first write, because only they can tell the other side that it must not repeat its
  interrupted writes. Making every such gateway the writer would fence a paused source for a mere read.
- **Considered later.** The holder could offer the volume without a detach, and serve on if the monitors fail, as the fix of
  [HANG-236](bug-hang-236-brief-monitor-return.md) does. But a late attach of the standby would then interrupt its writes,
  and the standby's next write would fence it for good. That trades a wait for the monitors for the loss of a guest's disk.
  For the same reason a holder keeps the volume while one of its writes has no quorum.
- **Test.** `test_destination_that_has_only_read_writes_without_monitors`,
  `test_destination_takes_over_from_a_holder_that_died_before_the_migration` and
  `test_holder_that_missed_the_start_of_a_migration_continues`.
- **Cost.** Concurrent writes of the same bytes run one at a time. The requests of a fenced gateway that has lost
  its lease fail only when a monitor or a server tells it that the fence is permanent.
