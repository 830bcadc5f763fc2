# HANG-233: an idle, nearly full cluster repeated the same moves

- **Found by.** An independent test of the system's limits, run by a model.
- **Symptom.** Eight servers in three racks are 88% full, without I/O or faults. About every 7 s the monitors began a few moves, a target's disk filled, and the
  moves were dropped. In 300 s that made 279 epochs and copied 10 GiB, in a cluster of 2.3 GiB. It also showed in 3 of 42 random layouts, once at 82%.
- **Cause.** The planner counts replicas, and knows only their mean size. Balancing ignores a server's limit, and a replica that must move exceeds it if no host has room.
  The monitors undo such a move when the target is out of space or overfull. That frees the space, so the next plan was the same.
- **Fix.** `OverflowHistory` counts those events for each server. After the first, no plan exceeds the server's limit. Later ones halve its room, and after the fourth
  it gets nothing, so the attempts are finite. Freed space, a change of weights, a new leader or a day clears the count.
- **Cost.** A server with four overflows may lack a small replica that would have fitted.
- **Tests.** `NearlyFullClusterTest` runs the real planner and moves against a model of the servers, in 85 layouts, of which 4 loop without the fix. In 1,500 layouts, 69
  looped before and none after. In 1,500 drains to 74 to 84%, 4 did not finish, with the fix and without it. `test_map_of_an_idle_and_nearly_full_cluster_stops_changing`
  runs real servers, but proves less: the same layout also settled once without the fix.

| Option | Verdict |
|---|---|
| Delay the next attempt | Not built. The same plan fails again, only later. |
| Remember each failed pair of server and partition | Not built. It ends only after one attempt per partition. |
| Give an overflowed server nothing | Not built. A new, small server whose first batch was too large would stay empty. |
| Halve its room | Chosen. The server is still filled, in smaller steps. |
