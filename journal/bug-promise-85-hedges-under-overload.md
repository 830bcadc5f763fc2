# PROMISE-85: `random_overloads` repeated over 5% of the work, or did not regain its throughput

- **Found by** runs of the simulator beyond the seeds of CI. Six of the first 2,600 seeds failed: 751, 919, 1261, 2389, 2487 and 2512. Seed 2265
  had failed at 88a500fc, and no longer did.

## Repeated work (fixed)

- **Cause.** A read was hedged without a budget if another replica had just been eight times faster than its wait, or was idle for this client.
  With a few short queues that fluctuate, that holds for some replica most of the time. In seed 751, 229 of 275 hedges were of this kind. None
  was overdue, and their waits of 60 to 400 ms were the usual ones. The exception for deep queues needs 12 reads on one server, which 8 guests
  at depth 8 rarely have.
- **Fix.** Such a hedge needs the volume's budget if the wait is below the volume's hedge delay and the server's queue time explains it. A hung
  disk has no queue time, and one slow disk does not raise the volume's mean latency, so both are still hedged at once.

| Served requests beyond the required ones | Before | Only if the server has 4 of the client's reads | The fix |
|---|---|---|---|
| Seeds 1 to 400: mean; 90th; 99th percentile | 1.4; 5.0; 8.3% | 1.1; 4.5; 6.9% | 0.9; 4.0; 6.7% |
| The five seeds, each with 14 other arrival sequences: mean; failed runs | 5.1%; 16 of 70 | not run | 2.9%; 0 of 70 |

Any change reorders a seed's events, so that the five seeds pass proves little. The last row is the evidence. The mean peak rate did not change (503 and
505 IOPS), nor did any trace of 400 seeds of `random`. It was not measured on real servers.

- **Cost.** Directly after a slowdown of all servers has used up the budget, a read on a server that stays slow can wait for the hedge delay.
- **Test.** `ReadMachineTest.UsualWaitInAQueueIsHedgedToFastServerOnlyWithBudget`.

## Seed 1261 (no collapse)

The scenario compares two measurements of 3 s, and fails below 75%. This seed gave 1,698 and 1,242 IOPS. Twelve further measurements directly after
the second gave 1,712 first, and 1,405 to 1,779 in all. Twelve without any overload gave 1,548 to 1,701. So the throughput had returned, and one window was low.
Over 400 seeds the ratio lies between 0.76 and 1.25, with a mean of 1.00. The check is unchanged, so such a seed can recur.
