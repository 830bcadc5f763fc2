# DATA-77: a restart deleted the only intact copy of a stalled partition

- **Found by** the simulator: seed 7000026 of `salvage_fourth_copy` at commit da618f9. It was not repeated on the real programs.
- **How it showed.** A replaced server returned with the only intact copy, because its replacement was never filled and the
  other two disks had rolled back. After `accept-loss`, the partition read as zeros.
- **Cause.** A retained copy is deleted early if its server is the target of a rebuild or is nearly full, provided that a majority
  of the replicas is usable. A replica that had registered and not yet reported counted as usable. Any restart of a server with
  an outdated disk had that effect, and so did the registration after a disk's reinstatement.
- **Fix.** An early deletion requires that a majority of the replicas has reported a copy that has not failed.
- **Test.** `keep_retained_copy_until_salvage`, which failed 18 of 20 seeds before.
- **Cost.** Such a deletion can wait for one more heartbeat.
