# DATA-402, HANG-401, STATUS-121 and 122: recovering a full catalog

Found by an independent test with 150,000 volumes of 14 snapshots and three monitors, run by a model. No earlier test had recovered more than 50,000 volumes.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| HANG-401 | `cluster recover` never succeeded, and the monitors deposed each other every 3 to 5 s. | Parsing an archive, planning the recovery and adopting a later archive each occupy the leader's thread for 3 s or more. The election timeout is 1.5 s, and the next leader began again. The override of a lost commit quorum deposed, in the same way, the only leader that could continue without fencing the guests. | The leader announces a longer timeout in the head, in proportion to the archive's size. | `test_leader_outlasts_a_long_step_of_a_recovery` |
| DATA-402 | `volume accept` took a volume from the outdated archive while running servers had the later one. It then read as a state that had never existed. | HANG-401 kept the adoption from committing. The acceptance waited only for an archive that was already parsed, so a window existed at every size. | It also waits while a server sends or reports a later archive, and until a new leader knows which servers run. | `AcceptanceWaitsFor*`, `AcceptanceWaitsUntil*` |
| STATUS-122 | Status named no volume with later layers, and did not say that it was still searching. | The search asked every server about one volume at a time: at least 50 minutes for 150,000, and again in each term. | Each disk keeps the highest layer of each volume beside its used space, so one request per server covers all volumes. Status says while the search is incomplete. | `FindsLaterLayersOfAllVolumesAtOnce` |
| STATUS-121 | A lossy recovery printed "The state in etcd is current", without its notice. | The command repeated its request while the leader was busy, and the repetition found a current state. | The recovered state records the command's token. | `test_repetition_reports_the_recovery_of_its_first_copy` |

## Options for the long steps

| Option | Result |
|---|---|
| Parse and plan on another thread | It covers two of the three steps. The adoption edits the live state, and its encoding and application are as long. |
| Adopt in bounded changes, as `volume accept` does | A half-adopted catalog has clone counts of two histories, and each new leader would need the archive again. |
| A longer election timeout, always | Every failover would be slower. |
| A longer timeout only during a recovery | Chosen. With one monitor, which has no election, the same steps had succeeded in 17 s. |

The extension is 1 s per MiB, at most 60 s. A leader that dies in that time is replaced that much later. Attached volumes need no monitor meanwhile,
and a stale state serves no command anyway. Monitors of 0.3.0 ignore the extension.

Servers of 0.3.0 report no layers, so until they are upgraded the leader still measures their volumes one by one.

With 60,000 volumes of 14 snapshots and three monitors on a saturated machine, the outdated recovery, which had failed three of three times, took 16 s, and the later archive was adopted within 8 s.
The override took 15 s, and the guest kept writing. With 20,000 volumes, status named the volume after 3 s. Each is one run.
