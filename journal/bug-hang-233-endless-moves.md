# HANG-233: an idle, nearly full cluster repeats the same moves (open)

- **Found by.** An independent test of the system's limits, run by a model.
- **Symptom.** Eight servers in three racks are 88% full, without I/O or faults. About every 7 s the monitors begin a few moves, a target's disk fills, and the
  moves are dropped. In 300 s that made 279 epochs and copied 10 GiB, in a cluster of 2.3 GiB. It also showed in 3 of 42 random layouts, once at 82%. In all of
  them a disk held at most 90 chunks. At 70% the map does not change.
- **Cause, by reading.** The monitors drop a move whose target has a full disk and is over 85% full. The deletion of the partial copy brings the target below
  85%, so `can_receive_replicas` accepts it again. Nothing remembers the failure or delays the next attempt.
- **Fix.** None has been tried.
- **Test.** `test_map_of_an_idle_and_nearly_full_cluster_stops_changing` in `tests/known_bugs/test_move_bugs.py`. It takes over two minutes, so only `.ci/run
  full` runs it. It is not strict, because the order in which the disks fill varies.
