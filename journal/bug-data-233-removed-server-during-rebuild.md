# DATA-233: a removed server's keys and disks could be destroyed during its rebuild

- **Found by** an independent test of operations, run by a model.
- **Cause.** A rebuild commits its rows before the third copies are filled. The server then had no partition, left the map, and no row named it any more.
- **Fix.** The server stays in the map, and so can still return, while a running replica of a partition that it has left is incomplete. A key is retired,
  and a removed server's disk is erased, only while every row is confirmed and has three complete replicas, because the state forgets which rows a disk had.
- **Wrong at first.** `disk erase` was refused right after a recovery, before the servers had reported. It now waits up to 10 s for that.
- **Cost.** An unrelated server that is down delays both. `--confirm-data-loss` skips only the wait in the map.
- **Tests.** `remove_server_with_degraded_partitions`, `test_removed_server_stays_until_its_rebuild_has_ended`.
