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

## Servers with several disks

- **Found by** an independent test of that fix, run by a model. With two disks per server, the catch-up failed in 1 of 2 runs,
  and two more runs stayed degraded after the fill alone.
- **How it shows.** Status says "cannot repair partition", and the server fetches the same blocks again and again. No data was lost.
  Deleting a volume ends it.
- **Cause.** Each server divides its partitions among its disks in its own way, and the limits apply per disk. Two replicas can
  acknowledge writes for which the third one's disk has no room: in one run, that server's disks ended at 90.0 and 93.6%. A server
  starts to balance only when a disk exceeds the mean by 4%, and a move cannot fill its target over 92%.
- **Fix.** While a repair fails for lack of space, the server evens out any difference between its disks, and such a move may fill its
  target to the repair's limit. Seals and overwrites keep the reserve above that.
- **Test.** `test_server_equalizes_its_full_disks_to_catch_up`. Without the fix it failed in 2 of 2 runs, with disks at 91.0 and 93.8%.

## Open: more data than one server may hold

If the two running replicas also divide their partitions differently, each stores some writes that the other refuses. Guests that keep
writing after `ENOSPC` can thus bring the sum of both above 93.7% of a server, where a fetch of 64 blocks no longer fits on a disk of 128 MiB.
With the fix, `test_server_with_two_disks_catches_up_on_a_full_cluster` failed in 2 of 6 runs. In the one that was examined, the disks were equal
within 0.1%, and one partition of 1,024 remained. A higher limit for repair would take the space that discards need to free the cluster.
