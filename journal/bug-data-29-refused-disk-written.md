# DATA-29: a server wrote to a disk before it checked whose it was

Found by an independent test of the store, run by a model. A server that was given another's disk through a second device node
refused it, but overwrote the running owner's commits first.

**Cause.** Opening a store rewrites its superblocks and appends a commit, and the label was compared afterwards.

**Fix.** The label is read first, and the store is opened only if it is this server's. Two more cases had the same cause:

- Two paths of one server that lead to one device. A store is not opened while another path uses its disk id.
- A second machine with the server's id and the same dual-ported disks. `StartupGuard` asks the monitors before it opens any.

The guard waits until a leader answers, which that does without a commit quorum.

An owner that is paused or cut off from the monitors still writes afterwards, and may not depend on them for that. So the disk itself decides.
A process that follows another machine writes a takeover mark to the header and waits 4 s. Every write needs a lease of 3 s, which a read
without a foreign mark grants. The old owner finds the mark before its next write, and exits.

**What remained in 0.2.0.** Only a reservation in the device stops a write that is delayed for over a second between the check and the medium. No mark is
written if the monitors cannot name the earlier machine: after they have lost their state, or if the two differ only in the network namespace.

The expected failure `test_delayed_write_does_not_reach_a_disk_that_was_taken_over` holds a write in the first machine's path until the second
serves. It then replaces one of the second's log blocks. In three runs, the store replayed that block at its next start without an error, and a scrub
found no bad block. The write has left the first process, so neither server can stop it, and no longer wait bounds it. A reservation was tried:
`IOC_PR_REGISTER` fails with `EOPNOTSUPP` on loop devices, so such code could not be tested, and a wrong reservation locks a server out of its disks.

**Tests.** The scenarios `keep_refused_disk_unchanged` and `start_server_from_copied_disks`, `FencedDeviceTest`,
`test_refused_disk_is_unchanged_and_unlocked`, `test_server_writes_to_no_disk_until_a_monitor_answers` and
`test_resumed_server_does_not_write_to_a_disk_that_was_taken_over`. The last replaces a test which required that the second machine does not open
the disk, and so excluded moving it.

**Cost.** One more read of the superblocks and one more request per start. A server replays its logs only once a monitor leads. Its first start at
another address or machine takes 4 s longer. A disk under writes gets one more read per second, and a write after 3 s without any waits for it.

## The fix in 0.3.0

No disk is taken over on a timeout. Another machine needs a clean stop, or `cluster join --previous-machine-is-off`.

- A recorded stop alone proves nothing, because the stores still write, even the vote for that very commit. So the server then closes its disks, waits
  for their operations, and reports that in a second request.
- The server counts as down from the first request, so a process that had been waiting for it exited between the two. It now waits 5 s for the
  second. A server that is stopped during its recovery sends only the second.
- Recording the confirmation in the monitors needs a commit quorum, which may need the moved servers. It is an argument of the server instead, and
  names the incarnation, so it lapses with the next registration.

`take_over_disks` with the mutation `identity_takeover_on_timeout`, and `test_disk_with_a_delayed_write_is_not_taken_over`, check the refusal.
Monitors that have lost their state cannot name the earlier machine, and their recovery needs the disks, so they refuse nobody.

The report of closed disks could wait in the leader's queue behind a commit that needed the vote of that very server, so a move
after a clean stop was refused. `test_reinstalled_server_keeps_its_rack_unless_it_names_another` failed in 4 of 13 runs
on a busy machine. The leader now also keeps the report in memory as it arrives, and 18 of 18 runs passed.

## A new leader

A review found that only the leader's memory knew of a process that had opened the disks after their clean stop, and had not registered yet. After a failover,
the recorded stop let another machine write. `test_new_leader_allows_no_takeover_of_reopened_disks` reproduced it.

| Option | Verdict |
|---|---|
| Record the opener in etcd before it is answered | The record would queue behind a commit that may need the vote on those very disks. |
| Mark each disk as open or closed | It would also cover monitors without their state, but changes the disk format and every start. Not built. |
| Trust only a report of closed disks that reached this leader | Chosen. A move after a failover needs `--previous-machine-is-off`. |

The opener is now also identified by its hardware id, since two machines can use one address in turn. `refuse_takeover_of_reopened_disks` has the mutation
`identity_new_leader_trusts_stop`. Until an upgrade is finalized, the recorded stop still suffices, because a stopped cluster of an earlier release has nothing else.

A resumed process (rule R15) keeps the incarnation of the one that reported its disks closed. Its retraction cleared that report, but a copy that arrived afterwards
counted again, and the resumed process's heartbeats had erased the opener. A report now counts only from `min_stop_incarnation` on, like the stop itself.
This was found by reading, and shown in `RegistrationTest`.
