# DATA-84: the unmerged copies of a lost move were given up

- **Found by:** an independent test of recoveries, run by a model.
- **Symptom:** After a confirmed recovery that lost a move, `server remove` of the move's targets, or `accept-loss` while they were down,
  lost the last acknowledged write.
- **Cause:** A removal waited only for a running salvage. A salvage cleared the marks of all servers, including those that it could not merge from.
- **Fix:** A server with an unmerged copy stays in the map unless it is down. In a recovered cluster, the retained copy of a server that is
  down keeps its mark, so a later `accept-loss` merges it.
- **Cost:** Status names such a server until it is merged or removed. Removing a server that is down, or that goes down before the merge, still
  gives up its copies, because a dead server must be removable.
- **Tests:** `test_removal_waits_for_the_merge_of_a_lost_move`, `test_accept_loss_retains_a_lost_move_on_stopped_servers`.
