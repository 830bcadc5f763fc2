# The cost of building the status

The leader builds the status once a second for the audit log, and every 2 s for each monitor's page and metrics. Two parts read
every volume: the assessment of a backup policy, and in a stall the search for pending snapshots.

The table has the share of the leader's thread in `Leader::get_status`, with 150,000 volumes, one policy for all of them,
65,536 partitions and three monitors. Each figure is one profile of 10 s on a busy machine.

| | Before | After |
|---|---|---|
| All six servers up | 7.5% | 1.4% |
| Two down, 13,128 partitions stalled | 15% | 7% |

- The volumes with a pending snapshot have an index. That removes 4.5 points in the stall, and the result is exact.
- A policy's assessment is reused for 1 ms per 10 volumes. That removes 5 to 6 points. An index would need one order by backup time for
  each policy, and small clusters see no lag.
- A longer interval for the log was rejected: it would miss short outages, and the pages cause 60% of the calls.

Half of the rest in the stall is `preview_loss`, which plans the salvage of each stalled partition. It is not cached, because its
result is a destructive command.
