# STATUS-44: the status page misled during a stall

- **Found by:** A trial of the hosting workflow, run by a model.
- **Symptom:** With two of six servers killed, a rebuild that could not finish had "about 7 s left", and a hung volume was "idle".
  After a reload without a leader, a real server was "not in the map".
- **Cause:** The estimator sees only the work that still advances. The page took a volume without completed operations for an idle
  one, and its initial empty list of servers for the map.
- **Fix:** There is no estimate while a partition is stalled or the commit quorum is missing. The views use the list of waiting
  requests, and show the reason while no status has arrived.
- **Tests:** `test_stall_lists_every_volume_by_hypervisor`, `test_follower_page_outlasts_leader_and_reports_loss_of_etcd`.
