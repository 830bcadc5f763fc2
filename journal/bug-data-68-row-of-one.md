# DATA-68: a refill shrank a row to one replica

**Found by** an independent test of the [automatic refill](bug-hang-6-added-disks.md#a-dead-disk-with-three-hosts), run by a model. With three hosts,
one server left its rows for a refill and paused before it had joined again. A disk of a second server then returned errors for 60 s, and that server
left too. The third acknowledged writes alone, and they were lost with its disks.

**Cause.** A refill required one lost replica and complete survivors, but not a row of three. A failed disk and `kobalt disk remove` took the same path.

Rows of two could also last. If one partition of the disk had a lost block, the server left the other rows, but its disk was never released, so it
could not join them again.

**Fix.** Only a row of three is refilled. Every other move has a target of three, including those of a server's removal. A refill starts only when the
server can leave all rows of its absent disks, and its retained copies do not block the release.

**Cost.** A row of two that loses a member for good stalls until `accept-loss`, as the guarantees say. It had continued on the survivor.

**Remaining.** `accept-loss` still makes a row of one from a single readable copy. Damage that appears during a refill delays the release, and the rows
keep two members meanwhile.

**Tests.** The scenarios `lose_disk_in_row_of_two` and `postpone_refill_beside_lost_block`.
