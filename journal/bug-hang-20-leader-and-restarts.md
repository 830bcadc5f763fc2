# HANG-20: an unreachable leader, long restarts, and frequent changes of the leader

Found by a review of the project's history, run by a model.

| Symptom | Cause | Fix | Tests |
|---|---|---|---|
| A leader that servers reached and clients did not kept leading. | Only servers counted in the election. | Gateways count too ([hidden faults](hidden-faults.md)). | `make_leader_unusable`, `test_leader_that_only_servers_reach_gives_way` |
| With a `rebuild_delay` shorter than a restart, each restart began a rebuild. | A server that had asked to register counted as silent. | Its delay is at least 20 s until it has registered. A crash loop is replaced when its outages add up to twice that. | `RestartThatOutlastsTheDelayStartsNoRebuild`, `ServerInCrashLoopIsReplaced` |
| A dead server or disk was never rebuilt if no leader lasted for `rebuild_delay`. | Each leader started the timers again. | Once the upgrade is finalized, they are saved with the log positions. A new leader still waits for the failure timeout. | `rebuild_despite_leader_changes`, `NewLeaderContinuesTheRebuildDelay` |

`restart_servers_during_rebuild` draws its delay from 1.3 s on again. Without the second fix, seed 516 replaced a server
at nearly every restart, and failed.

**Cost:** While a timer runs or decays, the leader writes that server's record every 3 s.
