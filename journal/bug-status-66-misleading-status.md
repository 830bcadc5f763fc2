# STATUS-66: five misleading statements of `status` and `ok-to-stop`

**Found by** independent tests of operations, run by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a site down, each server's "rebuild starts in 10s" for ever | The storm guard restarts the delay all the time, and the text showed only the delay. | The text announces no rebuild that a guard would refuse now. That includes too few hosts and too little space. | `StatusReportTest.AnnouncesNoRebuild*` |
| After a stall, 20 s of work are "about 4 days" | The rate included the stall, and one finished partition sufficed for an estimate. | A stall of over 10 s does not count, and an estimate needs 1% of the work. | `ProgressEstimatorTest.StallDoesNotLengthenTheEstimate` |
| A drained disk counts as free space | The capacity was the sum of all disks. | It omits drained disks and servers, so `low_space` appears when it should. | `StatusReportTest.CapacityOmitsDrainedServersAndDisks` |
| `ok-to-stop` allows two of three etcd machines | It checked only while a member was down, because a development cluster has all members on one machine. | It always checks, and counts machines in maintenance. Only a machine that alone has half of the members is exempt, since it could never stop. | `ControlPlaneProberTest` |
| Status advises `accept-loss` for crashed servers that were refused at new addresses | The leader did not remember the refusal. | It does, and names `--previous-machine-is-off` in place of that advice. The operator's page has the option too. | `StatusReportTest.AdvisesJoinAndNoLossForServerRefusedOnAnotherMachine` |

A new leader knows of a refusal only after the server's next attempt.
