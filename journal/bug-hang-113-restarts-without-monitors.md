# HANG-113: without monitors, a restarted gateway or server does not serve (fixed for process restarts)

## Problem

A gateway needed the monitors for a new generation, and a server for a new epoch, its map and the rollback check. During an outage of
the monitors, one gateway restart took its volumes down, and two server restarts their common partitions.
[docs/internals/resumption.md](../docs/internals/resumption.md) has the rules that replace this.

## Gateways

| Option | Result |
|---|---|
| An attach reserves a range of generations, and a successor takes the next | Not built. Servers deny a restricted gateway any generation above the issued one, so the range would enter every catalog entry, renewal, detach and recovery. The monitors would also have to learn which generation is in use before they grant a lease. |
| Keep the generation, and seal every chunk | Not built. It needs no change in the servers, but stores a record for each empty chunk (HANG-24). |
| Keep the generation, with a new range of sequences that servers fence | Chosen. The catalog does not change, and the successor's lease is an ordinary renewal. |

Wrong guesses:

- Higher sequences seemed sufficient. They are not: if all replicas agree, R6 seals nothing, and a predecessor's delayed write then changes
  a block that was read. A new generation had fenced that write as a side effect of the digest request. Hence the base sequence
  (`skip_sequence_floor` in the model, `delay_writes_of_crashed_gateway` in the simulator).
- A successor with the same generation looked like "a holder that has run since before the restart" of a server, and would have verified
  a rolled-back disk (`restart_gateway_beside_unverified_copy`).
- `SIGTERM` during an outage looked like the easy case. But the gateway cannot know that its detach was not recorded, and a volume that the
  catalog has as clean must get no write. Hence the probe.

## Servers

HANG-53 had rejected continuing an incarnation, because the acknowledgement of a write that the disk has dropped would still count. That
argument fails if the disk provably has dropped nothing, and the position file is such a proof within one boot.

| Option | Result |
|---|---|
| Fetch the view from peers, with the last epoch in the position file | Not built. It fails if all servers restart, or if this one alone had the last epoch. |
| Store the view on the disks | Not built. Each change of the catalog would wait for a commit, or else not be write-ahead. |
| A write-ahead journal in the runtime directory | Chosen. It lasts exactly as long as the position file, without which it is useless. |

Wrong guess: the position of the last reply to a client seemed enough. A replica becomes current (R8) or synchronized (R9) through merges,
whose commits no reply carries (`record_only_replies` in the model, `roll_back_disk_without_monitors` in the simulator). The store now
reports every commit.

## Numbers

On a development build and a busy machine:

| Run | Result |
|---|---|
| Three monitors stopped, then one gateway and two of six servers restarted | 200 of 200 chunks are readable |
| Fault harness: the gateway and four of six servers restart without monitors and etcd | The longest request waits 3.6 s |
| `random_monitor_outages`, seeds 1 to 440 | No violation |

The journal's cost at 150,000 volumes, in tmpfs and in the time of a start, is not measured.

## What remains

- **A reboot.** `resume_after_reboot` is the counterexample for servers. A acknowledges a write and loses it in the reboot. It merges from B
  and C, which do not have it yet, and counts again. B then acknowledges, the client has its quorum in one epoch, and only B has the write.
  Only a new epoch voids A's acknowledgement. A rebooted gateway has no guest left, and no proof that it is no clone.
- **A clean stop that the monitors recorded before they failed.** `resume_after_clean_stop`: the server resumes and acknowledges a write,
  its disk returns to the state of the stop, and its machine reboots. The disk then passes the monitors' check and skips recovery.
  For a gateway it is `keep_checkpoint_at_detach`: the next holder trusts the clean mark, and a stray write surfaces.

Both have expected-failure tests in `tests/known_bugs/test_quorum_bugs.py`.
