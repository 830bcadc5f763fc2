# DATA-40: damage to the last commit loses an acknowledged write

**Found by** an independent test of replication, run by a model. Server 3 was down, all processes were killed just after a write, one of its
bits flipped on server 1, and server 2 started late. The old value was read, and a seal then erased server 2's copy.

**Cause.** Recovery took any wrong block of an unconfirmed commit for a torn write, dropped the commit, and forgot it.

| Damage to the last commit | Fix |
|---|---|
| One bit in each of any blocks | Recovery corrects it. A 32-bit check would accept a wrong correction once in 131,072 torn blocks, so a second one must agree: the CRC32C for data, and a commit hash for the rest. |
| Data or metadata is dropped, misdirected or damaged in any way | The commit is dropped, but the store logs its versions and seals as *dropped writes*. Their chunks count in no quorum until they have those versions or later ones, or every other member has answered. A member whose disk is offline has not answered. Format version 1 flushes data first, so there damaged data becomes unknown. |
| The padding of a log block | It is zeroed again. |
| The log block or the whole commit is dropped, and the process crashes | The server keeps the last position that it has sent to a client in shared memory. A disk that opens below it is used, but its copies vote only after merging from every other member. |
| Records that fit in a log block's first sector | A sector is atomic, so the disk counts as corrupted. |

Keeping the commit with unknown blocks would free the old data, so a power cut that tore one write on every replica would lose the block.
Flushing the data first was tried, and failed five tests of fairness.

**Cost.** A torn write looks the same. Its chunk waits if no running member has the write, the third is down and the client has crashed. The wait
ends when that member or its disk returns or is replaced, or the blocks are written again. Opening a disk with a torn commit takes about 5 ms more.

The position costs one store to memory per commit, and one page of tmpfs per disk. It is not kept on another file system, whose writeback could block
the event loop. After a lost commit, the disk's partitions need the other two members until they have merged.

**Tests.** `LastCommitTest`, `test_last_commit.py` and `lost_commit_scenarios.cc`. The simulator no longer restores any dropped or misdirected write. Of
the bit flips that roll a disk back, it undoes only those that include the log and may be a block's second.

## Left open in 0.2.0

These need a crash before the confirming commit, and a third replica that missed the write. The first also needs a restart of the machine,
which erases the position in shared memory.

**The disk keeps no readable record of the commit**, because it drops the log block or the whole commit, or damages several bits of a header or
of records that span sectors. Take replicas A, B and C, a power cut, and B down afterwards:

| History | Before the power cut | A read must |
|---|---|---|
| 1 | A and B acknowledge a write, whose message to C is lost. A's disk returns to its content from before it. | Wait for B |
| 2 | The guest writes nothing. | Return the old data, since only one server is down |

After the power cut, A, C and etcd hold the same bytes in both, so no recovery rule satisfies both. The write may be to any block, so waiting would stall every partition
of B for as long as it is down, where the requirements allow a brief stall. The histories differ only if the acknowledgement waits for a third
machine. If that is C, one dead server stops writes, and if it is a monitor, a central service is in the path of an I/O. A log block that a power cut
tears while it records the dropped writes has the same effect.

Waiting was tried: a server that had crashed skipped no member in its recovery. With seed 1, 15 of the 165 directed scenarios failed, among them
`start_stale_replica_alone` and `restart_servers_during_rebuild`. So did 15 of 100 seeds of `random`, 13 of them with operations that never completed.

Waiting only if the monitors had seen C down before the power cut would not cover history 1. It would also stall the
ordinary sequence in which C is down, a write is acknowledged, and A and C then serve it without B.

A second copy of each log block would survive one dropped write, at the cost of a further device write per commit. It would not survive a lost write
cache, which is how a disk loses flushed data in a power cut.

**B has the write, but cannot supply it for as long as A asks.** That is so if B stays down until it is replaced, or if its block is unreadable or
its index page lost. A cannot tell this from a torn write that nobody acknowledged, whose chunk would wait forever, so it stops waiting.

## The fix in 0.3.0

One of the two histories must wait, and a stall is better than a wrong answer. A disk that opens without a clean stop and without a position file
marks its copies as unverified, and they skip no member that may hold a write. The last paragraph above is [DATA-89](bug-data-89-replaced-last-holder.md).

| Option | Result |
|---|---|
| Wait after every crash | 15 of 165 directed scenarios failed, as above. |
| Wait only after a restart of the machine | Chosen. Three directed scenarios needed the operator's command or `trust_flushes`. |
| Skip a member that stopped cleanly before the disk's saved position | Rejected by argument. A stop begins no epoch, so a write that it acknowledged can reach this disk any time later and complete a quorum. |
| Skip for a volume whose holder reports its positions | Chosen, with two corrections. |

The first draft trusted any holder. One that attached after the loss knows nothing of it, so each disk records a revision of the generation table
behind a barrier, and only an older attachment counts (mutation `r10_later_holder_verifies`). And a gateway's threads write each other's chunks on their
own connections, so one connection's positions are incomplete. They now report each other's, through atomic positions, so that an acknowledgement takes no lock.

The position file used to need tmpfs. Without it every crash of a process would now wait, so it is kept anywhere, with the boot id.

A clone's origin has no holder, so reads from it wait.
