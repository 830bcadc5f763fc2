# HANG-69: a drain waited for a draining server that had died

- **Found by:** An independent test of earlier fixes, run by a model.
- **Symptom:** Three servers were drained just after one of them had died. 13 of 64 partitions waited for the whole rebuild delay.
- **Cause:** A move replaces one replica, and its target kept the dead server, which was not yet `down`. The commit needed that server.
- **Fix:** Such a move is dropped when a replica that leaves in a later step is down. The next one replaces that replica first.
- **Cost:** The dropped move's copy is made again.
- **Test:** `ReconfigurationTest.DropsStepThatKeepsALeavingReplicaThatGoesDown`.
