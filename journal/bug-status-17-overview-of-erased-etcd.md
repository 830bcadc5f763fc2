# STATUS-17: an erased etcd was shown as a stall of all I/O

**Found by** an independent test of guards and bad input, run by a model.

**Symptom.** `top`, the status page and the alerts reported stalled partitions and no servers while guests were served.
The alert's remedy ends in `accept-loss`.

**Cause.** Stale monitors refused every query but the overview.

**Fix.** They refuse it too, with the reason. `kobalt_monitor_leader` is then 0, so `KobaltNoLeader` fires and points to
etcd.

**Cost.** None.

**Test.** `test_erased_etcd_is_not_shown_as_a_stall`.
