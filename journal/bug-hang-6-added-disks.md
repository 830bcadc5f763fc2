# HANG-6: added or replaced disks stayed empty

Found in release 0.1.0 by independent tests of load and of reported failures, run by models. Writes failed with `ENOSPC` at
31 to 56% used.

**Cause.** A server never moved a partition between its disks.

**Fix.** It balances its disks, as [disks.md](disks.md) describes with the costs.

**Tests.** `test_added_and_grown_disks_take_their_share` and
`test_guests_fill_85_percent_evenly_after_changes_and_health_says_so`.

## A dead disk with three hosts

The script that replaces a dead disk still failed: its partitions stayed at two copies until an operator removed the disk or inserted a blank one.

**Cause.** A refill on the same server leaves two members for a moment, and passing errors had started it in the simulator. It was therefore left to the operator.

**Fix.** It starts by itself once the server has had an absent disk for 60 s without interruption, and the rebuild delay has passed. The disk is still
released only after the new copies are filled.

**Cost.** If a second replica is lost during that moment, the partition needs `accept-loss`, although the offline disk might have returned.

**Test.** The scenario `refill_dead_disk_without_operator`.
