# DATA-87: `accept-loss` gives up an unmerged copy on an offline disk

- **Found by:** an independent test of the latest fixes, run by a model.
- **Symptom:** As in [DATA-84](bug-data-84-unmerged-copies-dropped.md), if the targets of the lost move are up but their disks are offline during
  `accept-loss`. The disks return intact, health is `ok`, a second command is refused, and the last acknowledged write is lost.
  The same happens if the targets are down when the salvage begins, and return before it ends.
- **Cause:** `is_merge_deferred` keeps a copy's mark only if its server is down at every step of the salvage.
- **Open.** No fix was tried. Bring those disks back, and start their servers, before confirming.
- **Tests:** The expected failures `test_accept_loss_retains_a_lost_move_on_offline_disks` and
  `test_accept_loss_retains_a_lost_move_on_returning_servers`.

**Closed** by [rule R13](bug-data-92-accept-loss-forks-volume.md). An unreadable copy needs `--give-up`, and is kept.
