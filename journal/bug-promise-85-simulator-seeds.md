# PROMISE-85: two failing seeds of the simulator

**Found by** runs of the simulator beyond the seeds of CI, at 88a500fc. The seeds of `random_overloads` are not covered here.

| Run | Cause | Fix |
|---|---|---|
| `random_accepted_losses` 397 | The scenario was wrong. Its random faults had drained or destroyed five of eight servers, and `accept-loss` abandoned the copies of two more. The row kept one member, which refuses writes (R13), and status said why. The scenario wrote before it deleted the abandoned copies. | If no server can be the second member, the scenario requires the finding `single_member`, and follows its remedy first. Otherwise it is unchanged. |
| `read_from_one_survivor_after_rebuild` 552 | A currency check ended with a quorum's digests, after the write delay. A replica whose digest was late in each of the ever rarer checks never became current, and so served no read alone. | A check that starts beside a current replica waits up to 40 ms for every digest. No request waits for a check. |

The second scenario failed in 2 of 1,500 seeds before the fix, and in none after it. `ReadMachineTest.RepeatedCurrencyCheckWaitsForALateDigest` shows the rule.
