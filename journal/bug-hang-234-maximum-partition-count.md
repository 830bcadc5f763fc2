# HANG-234: with the maximum `partition_count`, a rebuild saturated the leader

- **Found by.** An independent test of the system's limits, run by a model.
- **Symptom.** One of four empty servers with 1,048,576 partitions is killed. After 120 s no partition had been rebuilt, and `status` got no reply in 15 s.
- **Cause.** An epoch edited at most 1,024 rows of a server, so the rebuild needed 1,536 epochs, and each costs the leader and the servers a pass over all rows. The leader
  also surveyed all rows twice per second, and all retained copies at each tick.
- **Fix.** The limits of an epoch grow with the partition count, so a change takes the same number of epochs at any count, and its work is linear. The periodic
  passes become rarer in proportion, from 262,144 partitions on. Nothing changes at the default count.

| On shared cores | Healthy after the start of the script | Slowest `status` |
|---|---|---|
| Before | Not within 120 s | No reply |
| Larger epochs | 83 s | 5.8 s |
| Also rarer passes | 68 s | 0.5 s |

- **Other changes at that size.** A drain of one of four servers took 54 s. Undoing it at once waits for the deletion of the old copies, at 4,096 per heartbeat, and was three quarters done after 171 s.
- **Cost.** At the maximum, installing the epoch of a large change pauses a server 16 times as long, about 13 ms by the figures in `reconfiguration.h`. The audit log and
  the progress follow the status by up to 8 s.
- **Not chosen.** Incremental surveys would need every source of a copy's state to report its changes. Lowering the maximum would strand existing clusters.
- **Tests.** `ReconfigurationTest.EditLimitGrowsWithThePartitionCount`, and in the full run `test_empty_server_is_replaced_with_the_maximum_partition_count`.
