# Promises and fault tests, compared with release 0.1.0

This is an independent review, run by a model. It compares release 0.1.0 (`6831412`) with `7aa0ea2`, to which the line
numbers refer. Only PROMISE-11 was reproduced; everything else was read. `docs/reference/performance.md`, `docs/reference/benchmarking.md`
and the fuzzers were not compared.

## Promises that became weaker

A weaker promise is a bug, except for time or availability that a safety fix cost.

| Bug | Release 0.1.0 | Now | Where |
|---|---|---|---|
| PROMISE-11 | A block never reverts. | After a restart, the gateway repeats an unanswered write over a later, acknowledged one, on a connection that stayed open. It failed in two of two runs at `b4cb834`, and passed without the restart and on 0.1.0. | `docs/reference/guarantees.md:33` |
| PROMISE-12 | A surviving client exposes a disk that lost flushed writes. | Servers ignore that report from the role `gateway`, which deployment now gives to every hypervisor. | `docs/reference/guarantees.md:124`, `docs/operate/security.md:160`, `docs/operate/deployment.md:38` |
| PROMISE-13 | A drain never lowers redundancy. | Two of four runs had degraded partitions, for an unknown cause. | `docs/reference/failures.md:108` |
| PROMISE-14 | HTTP is read-only and on loopback by default. An unauthenticated peer reaches no parser. | Each monitor serves the management API on its own address by default. | `docs/integrate/api.md:4`, `docs/operate/security.md:125` |
| PROMISE-15 | Replicas share a rack only if no other can receive, which is at 85% fill. | From 80% on, also in a drain | `docs/operate/operations.md:100` |
| PROMISE-16 | At most 100 MiB of memory per full TB | 200 MiB, in the benchmark too | `docs/reference/scaling.md:155` |
| PROMISE-17 | At half of the peak: a p99 under 20 ms, a rebuild at 120 MB/s, and 10 s until a returned server counts | 88 MB/s on 32 cores. On eight cores most cases miss the p99, and one run took 11.4 s. The workload has changed too. | `docs/reference/failures.md:57`, `:61`, `:107` |
| HANG-39 | Other volumes proceed beside a stalled one. Each takes 256 connections. | They share the gateway's memory, of which 2 MiB and 8 connections are reserved for each. | `docs/operate/gateway.md:63`, `:65` |
| HANG-4, HANG-18 | A full cluster serves reads. | The boundary now has an exception for it. | `docs/reference/guarantees.md:125` |

These are the costs of safety fixes:

| Release 0.1.0 | Now | Fix of | Where |
|---|---|---|---|
| Commands, takeovers and rebuilds need only the monitors. Every volume serves without one rack. | They need a commit quorum of servers, and the rack's promise covers only attached volumes. | DATA-3, DATA-10 | `README.md:86`, `docs/reference/guarantees.md:89`, `:132` |
| A dead disk is refilled at once. | After `rebuild_delay`. With three hosts it takes an operator or a new disk, which [disks.md](disks.md) calls avoidable. | DATA-4, DATA-6 | `docs/operate/operations.md:17`, `docs/reference/guarantees.md:126` |
| Later releases import 0.1.0's delta files. | Only with `--unverified-base` | DATA-11 | `docs/operate/snapshots.md:104` |
| A failed import deletes its volume. | Not if another client has attached it | DATA-12 | `docs/operate/snapshots.md:79` |
| A volume's address on a gateway is constant. | A forced attach, or a detach under a client, changes it. | DATA-2 | `docs/operate/gateway.md:81` |
| Each accepted submission of `libkobalt` completes. | Not after `-ENOMEM`, on which 0.1.0 aborted. `-ECHILD` is new too. | DATA-16 | `docs/integrate/libkobalt.md:69` |

Other differences:

| Difference | Judgement |
|---|---|
| The group `kobalt` can open the sockets (`docs/operate/security.md:165`). | It is the fix of SEC-2, and an operator must add each member. |
| With `--json`, an error also goes to standard output (`docs/reference/cli.md:18`). | It breaks a script that takes any output for a result. `get_status` in the tests had to change. |
| Scrub does not count blocks that a move copies (`docs/operate/scrub.md:20`). | A second exclusion from the count that DATA-45 concerns |
| No longer stated: retiring a key closes its connections; an unknown peer version is refused; a refused image names the converting command. | The code still does all three. The sentences should return. |
| Most figures for one machine in `docs/reference/scaling.md` are those of 0.1.0. | Those limits are unverified for the present code. |
| `docs/reference/guarantees.md:133` lists a collision of quarantine ids, and `README.md:125` missing limits in a migration. | Both are outdated: tests show the fixes. |

## Fault tests that became looser

No simulator scenario or mutation was removed; two and five were renamed. CI's existing seed counts and harness options
are unchanged.

| Test | Change | As strict? |
|---|---|---|
| `serve_through_flapping_links` | `rebuild_delay` was 1.3 to 5 s, and is 300 s. A new scenario with 5 s allows 10 epochs. | For latency. The map may now change, which fixes STATUS-4. |
| The simulator's convergence | After two servers were wiped, a simulated operator overrides a lost commit quorum. | No: 0.1.0 needed no operator. It is the commit quorum's cost. |
| The simulator's `wait_until_healthy` | It accepts full replication without health `ok`. | Yes: convergence ends with a check of the health. |
| The simulator's `run_scrub` | It starts again if a server was down, and returns only the last round's counts. | Slightly looser |
| `Faults::corrupt_disk` | Flips aimed at guest data fell from 75% to 28% of these faults, in favour of metadata. | Broader, and thinner |
| `restore_unwitnessed_commit` | It undoes a dropped write exactly when that would lose acknowledged data. | The fault is new, so no old check is looser. But it hides DATA-40, as `flip_bits` already did, and `lose_unwitnessed_commit` requires the undoing. |
| Five tests that need a commit quorum | `read_snapshot_during_partial_deletion` and `test_repeated_write_does_not_revert_a_later_one` have five servers. `read_behind_refused_write` drains one server, not all spare ones. `test_join_replaces_dead_monitors…` has a server. `test_accepted_loss…` checks the stall's reason only with five. | Yes for data. The second and fourth no longer show that commands work without most servers. |
| The harness in CI | It still runs for 90 s with seed 1, but draws from 11 major faults and 10 procedures, not 6 and 4. | No: a run covers fewer of the old faults. |
| Both snapshot checkers | 10% and 15% of the writes store common data, and cannot show a snapshot's point in time. | Slightly looser |
| `CrashTest`: a crash during recovery | It comes only after recovery's first flush has begun. | No: earlier crashes are gone, and recovery now writes (`7aa0ea2`). |
| `CrashTest`: writes over 16 blocks | They are all marked as background work, so that the store does not split them. | No: large guest writes have only directed tests. |
| `CrashTest`: a lost index page | Reads may fail, and folds may skip the chunk. | Yes: 0.1.0 formatted the disk. |
| Four tests of damaged pages and read errors | Replaced with the behaviour, by `lost_page_test.cc`, `transient_error_test.cc` and a test of one sector | Yes for the sector; the two files were not read. |
| `test_libvirt_guest_pauses_for_a_gateway_restart_and_resumes` | `test_libvirt.py` stops an NBD guest's gateway only with `SIGTERM`. | No: the documented pause and `virsh resume` after a crash are untested. |
| The published simulator runs | `random`: 1,000,000 to 100,800 seeds. `directed`: 500 to 96, with one failure. The three variants: 15,000 each to none. | No |

Two suspects are not in 0.1.0, so they loosen none of its tests:

| Test | Finding |
|---|---|
| `BackgroundKeepsItsShare…` | It requires a seventh of the disk, and 30% only while guests wait for a second. The pacer's promised minimum of 8 MiB/s is an allowance, and the store can give repair less. |
| `random_overloads` | Beyond 5% of repeated work, it excuses one full queue per guest, three after a silence, and three of refusals. Still 18 of 3,600 seeds fail. CI runs 20. |

[The authors' review](test-and-deletion-review.md) is right about the repair share and the restored commit. It starts at
an unreleased commit, so its "before" is not 0.1.0, and it has none of the other rows.

CI does not run `tests/known_bugs`, so nothing notices when one of those tests passes or breaks.

## New promises, for later tests

| Area | Promise | Page |
|---|---|---|
| No stall | No request waits over 100 ms while a quorum is reachable, with 11 exceptions. | `guarantees.md` |
| Catalog | A confirmed change survives the loss of etcd. No id is issued twice, and no command takes effect twice. | `control-plane.md` |
| Identities | A reused name, a copied server, a second gateway of one name and a client of an ended attachment reach and displace nothing. | `gateway.md`, `disk-management.md` |
| Disks | Any number may be late, renamed, hung or faulty for a while. None is erased while it is needed. They can be added, grown, drained and removed, and they balance. | `disk-management.md` |
| Damage | Dropped and misdirected writes are detected. Lost index pages are restored. Scrub outvotes wrong bytes and keeps them. `accept-loss` merges every readable copy. | `scrub.md`, `storage-engine.md` |
| Upgrade | It runs under load, and is reversible until finalized. Afterwards old gateways work, and old servers and monitors erase nothing. | `upgrading.md` |
| Guests | A vhost-user guest survives a gateway's crash, and an NBD client its `SIGTERM`. NBD takes any alignment. A guest harms only its own disk. | `vhost-user.md`, `nbd.md` |
| Migration | Limits hold for both sides together. A closed connection's queued request is dropped. A handover waits 300 ms for reads. | `migration.md` |
| Snapshots | Up to 64 volumes share one point in time, with a pause of at most 50 ms. A silent holder fails the command. | `snapshots.md` |
| Backup | A delta file applies only to its exact base. Pipes and block devices work, and a changing source fails. | `snapshots.md` |
| Trash and usage | A retention is never shortened, and a restore is complete. Used bytes are exact, and at most 30 s old. | `daily-work.md` |
| Security | A restricted gateway reaches only its volumes, and revocation is immediate. TCP exports need a secret name. Tokens end within 5 s. | `security.md`, `api.md` |
| API and log | A repeated key has no second effect. A command and its log entry commit together. Error codes are stable. | `api.md`, `audit-log.md`, `cli.md` |
| Status | Findings name hidden network and etcd faults. Flapping and unreachable servers are replaced. Progress never decreases. | `monitoring.md` |
| Memory | Requests take at most 256 MiB on a server, and 1 GiB plus 4 MiB per volume on a gateway. | `wire-protocol.md`, `gateway.md` |
| Fleet | Keys and monitors change from one machine. `retire` refuses while a process lacks the new key. | `security.md`, `operations.md` |
| `libkobalt` | A forked child gets `-ECHILD`, and a failed allocation `-ENOMEM`. | `libkobalt.md` |
