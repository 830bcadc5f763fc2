# DATA-89: a rebuild gave up the only holder of a write

A and B acknowledge a write that C misses. After a crash, A finds it damaged and waits for B. After `rebuild_delay`, A and C reported the move as
synchronized, B left the row, and the guest read the old block.

**Cause.** The wait was for "every other member", and a timer could change the members.

| Option | Result |
|---|---|
| A does not report itself as synchronized | The first guess, and too weak: C and the new server synchronize from A and commit without it. |
| The monitors keep rows with reported dropped writes | The report follows the first repair attempt, so a commit can precede it. |
| A copy with dropped writes is part of no majority that synchronizes anyone | Chosen. The source reads that from its store, so it covers every kind of move, including a drain of A and the rebuild of B's offline disk. |

Two more paths ended the wait:

- B answered that its block was damaged, perhaps only for a while, and A took that as final. A now keeps waiting, or stores the block as unknown.
- The damage repairer did not check again that the members were unchanged when its merges had ended.

A move between A's own disks already refused such a partition.

**B's disk fails or is wiped.** The first fix took B's answer "I have lost my copy" as final, so the write still reverted silently.

| Option | Result |
|---|---|
| A stores the dropped blocks as unknown | Rejected by argument. A power cut that tears an unacknowledged write and kills one disk would destroy the old content. |
| A keeps waiting for B | Too weak alone: B refills from A and C, and then answers with their old content (defect `refill_from_waiting_copy`). |
| A keeps waiting, and a lost copy is not refilled from one that waits | Chosen. The operator runs `disk remove` if the disk is absent, and otherwise `accept-loss`. |

**Cost.** A torn write looks the same, so its chunk waits for `server remove --confirm-data-loss` if B is dead. B's other partitions are rebuilt.
A failed disk beside a power cut now needs a command too: 12 of 200 seeds of `random` did not converge until the simulated operator replaced that disk.

**Tests.** `test_awaited_members.py`, the scenarios `await_*` with the mutations `r9_count_dropped_writes`, `r10_offline_copy_counts_as_lost` and
`r10_refill_from_awaiting_*`, and `spec/awaited_members.pml`. The earlier cluster test had three servers, so nobody could be replaced.
