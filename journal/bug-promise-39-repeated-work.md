# PROMISE-39: an overload can repeat over 5% of the work (open)

- **Found by** the simulator.
- **How it showed.** At commit da618f9, about 1% of some 900 seeds of `recover_from_overload` repeated 5.3 to 8.1% of the work.
- **Cause.** Most extra reads follow a data reply from a replica that is behind in its writes;
  [HANG-2](bug-hang-2-overload-collapse.md) has the counts.
- **Why it stays.** No fix was tried. It would change which replica every read asks, on which the no-stall rule depends.
- **Test.** `test_scenario_keeps_its_limit`, an expected failure.

## The main cause

The cause above was a symptom. In the traced seeds, most reads began on one current replica, and lost that status when the reply arrived, although
the client's lease was valid. The lease is also checked by the server's clock, through one sample per 4 s. If that sample had queued for 500 ms, or the
server's clock ran fast, every reply of the next seconds seemed late. The read then asked a second replica, which by then had a newer write.

| Change | Failed seeds |
|---|---|
| None | 2 of 115 |
| Repeat a failed check of the replicas sooner | The checks had not failed. |
| Also keep the least delayed sample | 4 of about 460. A fast clock replaces it before any lease can use it. |
| Keep the last six improvements | 1 of 1,000 |

The final version uses no sample that is over 4 s older than the lease if a newer one is usable, so a slow clock hides no more time than before.
In one of the traced seeds, reads also gave up a loaded server that looked silent. That remains.

## What remains

One of 1,500 seeds failed, with 5.1% (seed 750, after a pause of all servers). Of its 92 extra reads, 45 followed a data reply from a replica that was
behind, 27 were hedges, and 20 left a silent server. The [budget for hedges within the usual wait](bug-promise-85-hedges-under-overload.md) does not change
that seed. The first kind is needed for a right answer, and the last by the promise that a paused server stalls nobody.
