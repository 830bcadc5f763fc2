# Bugs found by the simulator

Rates are for the `random` scenario at the time. Seeds are omitted, because they change with the code.

## Wrong answers

**Opening a disk hid a rollback.** `roll_back_behind_client` returned old data in 4 of 30 seeds.
Opening a store makes a commit, and every commit advanced the log position. A disk that had lost its
last commit was therefore back at the acknowledged position by the time of the rollback check, and
each further opening hid one more. 8,000 random schedules had not found it. Fix: the log position counts only commits
that hold a caller's mutation.

## No recovery

**Scrub ignored the metadata of a running store** (1.6% of seeds). A flipped bit in the live log, the
owner record or the superblocks is not read until the next start, where it costs the whole disk. Two
such disks and one power cut would lose data. Found because the convergence check opens each disk
afresh. Fix: each scrub round rewrites the metadata from memory.

**A damaged index page restarted the server every 200 ms, for ever** (3 in 6,000). The store reported
every failure as an I/O error, so the server opened the disk again instead of erasing it; each
restart also made an epoch. Fix: the failure handler receives the cause.

**The same, during the opening of the disk** (1 in 40,000). An index flush that starts right after
recovery met the damaged page before the failure handler was installed, and the opening failed with an
I/O error. Fix: the opening returns the cause too.

**Opening a chunk on full disks never ended.** After an abandoned write,
no quorum had the space to merge. The opening holds writes, so it also held the discards and the detach
that would have freed space. Fix: the opening fails with `kNoSpace` after 32 such merges.

**A full server never finished recovery.** It could not store the writes that it had missed while full,
so it never counted in a quorum again, and restarting two full servers stopped reads of data that both
held. Fix, and a change to rule R10: a disk that passed the rollback check may finish without the data
that it has no room for. The fault model's boundary grows from "silent loss, and the other holder is
unreachable" to "... or the disk is full".

**A corrupt block stayed corrupt until the next scrub** (1 in 110,000). The scrub tried one repair, just
after both peers had restarted, and it fetched nothing. Digests cover only versions, so no comparison
tried again. Fix: the repair is repeated every 5 s until every member has answered
(`scrub_without_peers`).

**A scrub missed a damaged index page that was cached** (`random_snapshots`, 1 in 1,400). The scrub's
lookups hit the cache, so the damage would have failed the disk only at its next start, possibly
together with others after a power cut. Fix: the scrub evicts a chunk's pages before it lists the chunk.

**Timeouts sustained an overload** (`restart_servers_during_rebuild`, 9 in 3,000; first taken for the
test's fault). Once every disk queued requests for longer than the timeout, clients repeated queued
writes and skipped the servers, which ended the backpressure. One rebuild never finished. Fix: the
timeout grows with the latency of writes. That was not enough (`write_unaligned_during_slow_rebuild`, 3 in
500, with operations of up to 16 s): a request that times out gives no latency sample. A timeout now also
lengthens the next ones for that server, after which 1,000 seeds passed.

**A late heartbeat hid why no rebuild starts** (`lose_server_without_spare_space`, 2 in 500). Live servers
that were silent for half the failure timeout counted as a mass failure, and the status named that instead
of the lack of space. Fix: that guard is consulted last.

**The same overload stalled a read for good** (`random`, seed 194461 at commit 94f5205, 1 in a million).
After the faults had ended, a snapshot reader's requests still timed out at attempt 484. Enabling the
timeout's backoff only from attempt 200 on ended the stall in that same run.

**An outdated failure mark stopped a move** (`random`, seed 927498 at commit 0d15c6a, 1 in a million). A disk
that its server had run without came back with the mark "unlisted partitions are lost", so a target that
had lost nothing counted as a lost copy. A replica then lost its disk, and each waited for the other. Fix:
only the marks of registered disks count. Two real losses in those roles still waited for each other;
see below.

Seeds 1 to 1,000,000 of `random` then passed at commit 4709ab3.

**A delayed heartbeat let two rolled-back servers erase their disks** (`roll_back_every_replica`, 1 in
300). It came from the third server's dead process, and made that server count as holding a copy. The
partition then needed an operator. Fix: a returning server counts only from its second heartbeat on.
A server also asks twice before it erases a readable disk. `roll_back_within_failure_timeout` tests that:
it fails in 100 of 100 seeds without the second request, and in 0 of 5,000 with it.

**A replica and a new target that had both lost a disk waited for each other** (`wipe_replica_and_target`,
85 in 100; `random`, 5 in 5,000 once it had the fault `wipe_move_source_and_target`). A lost copy must merge
from every other member, and nobody merges from a lost copy. The monitors already dropped such a move if
both servers were in `target`, which then has no majority, but not if the replica was the one that leaves.
Fix: a move with two lost copies is dropped. Letting a lost copy skip another one would have changed rule
R10; dropping changes no rule, and the model allows it in every state of a move. Afterwards 5,000 seeds of
the scenario and 20,000 of `random` passed.

## Found by the profile

`Buffer::copy_from` took 7% of the simulator's time. With libstdc++ 12, `std::ranges::copy` from const
bytes is a loop over single bytes. The send queue, the data writer, the NBD parser and the C API used
it too. Fix: `copy_bytes`.

## Failures that were the test's

- `restart_servers_during_rebuild` required health 3 s after a crash, its polling backed off until
  restarts were a minute apart, and it could select the lost server. It now restarts the survivors in
  turn, from the first move until each has been complete, and then requires health under load. The old
  version failed at seed 84. Seeds 2098 and 2705 of the new one saturated one 60 ms disk that commits
  one write at a time, which clients skip by design; a recovery on it took 22.5 s. Only in that state
  is the disk made fast, and health is then required under the same load. Seeds 137 and 471 then drew
  a rebuild delay of 1.3 s, shorter than a restart on those disks, so that every restart began another
  rebuild. That was [HANG-20](bug-hang-20-leader-and-restarts.md).
- A flip in both labels makes a disk foreign, and the server rightly refuses to erase it.
- The storm guard needs `rebuild_delay` to exceed `failure_timeout` by a heartbeat interval. With a
  difference of 100 ms, the first of three servers was replaced before the others counted as down.
- An undetectable rollback lost a write when the other holder's disk took 900 ms per operation. A peer
  whose requests time out for a second counts as unreachable, so that is the documented boundary, but
  it shows that "unreachable" includes "very slow". The scenario now keeps the holder responsive and
  withholds only its data.
- An interrupted write whose only copy is corrupt stays until a client seals the chunk. A scrub does
  not attach the volume, so the convergence check attaches it first.
- Seed 625797 ended with four stalled partitions. A destroyed server was still within its failure timeout,
  so the cluster counted as healthy, and the next round wiped a second replica, which the fault model
  excludes. The wait for health now also requires that no more servers count as up than are running.
  `kobalt wait --healthy` never had this gap, because every server must answer its check.

## A survivor that had never been current

`read_from_one_survivor_after_rebuild` failed in 3 of 178 seeds, and a changed schedule moved one of them into the 20 that the tests run.
A trace showed that the client's only currency check had ended without the survivor's late digest, so the scenario's premise did not hold.
It now reads until further checks have run. Its condition is unchanged. One seed of 562 still fails: there the same replica is late in every check.
