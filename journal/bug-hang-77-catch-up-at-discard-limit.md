# HANG-77: a replica did not catch up once partial discards had reached their limit

- **Found by** an independent test of the fix of HANG-74, run by a model.
- **How it showed.** On a full cluster, a server was stopped while partial discards of shared blocks went on until `ENOSPC`.
  It then never caught up. No data was lost, and reads worked.
- **Cause.** Repair had the same limit of 93.5% as those discards. The other replicas reached it exactly, so a replica that
  needed one block more for the same data could not store it.
- **Fix.** A replica's repair has a limit of its own, 93.8%, below the 94% of other discards.
- **Cost.** A repair that does not fit fills a disk by 0.3% more. A disk that was fuller than the other replicas' by more than
  that still needs free space to catch up, as it does after any missed write.
- **Test.** `test_replica_catches_up_after_partial_discards_have_used_their_reserve`.

## Open: servers with several disks

- **Found by** an independent test of that fix, run by a model. With two disks per server, the catch-up failed in 1 of 2 runs,
  and two more runs stayed degraded after the fill alone.
- **How it shows.** Status says "cannot repair partition", and the server fetches the same blocks again and again. No data was lost.
  Deleting a volume ends it.
- **Cause.** Each server divides its partitions among its disks in its own way, and the limits apply per disk. Two replicas can
  acknowledge writes for which the third one's disk has no room: in one run, that server's disks ended at 90.0 and 93.6%. A server
  starts to balance only when a disk exceeds the mean by 4%, and a move cannot fill its target over 92%.
- **Why it stays open.** No limit for repair covers every division. The server would have to move partitions into a disk's reserve,
  which seals and overwrites need, and a partition does not vote at the end of such a move, even while another replica is down.
  That has not been tried.
- **Test.** `test_server_with_two_disks_catches_up_on_a_full_cluster` is expected to fail.
