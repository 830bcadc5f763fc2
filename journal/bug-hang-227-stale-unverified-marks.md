# HANG-227: a past machine crash makes a later failure stall partitions

- **Found by.** An independent test of replication and the servers, run by a model. The simulator's [judge of waits](bug-ci-7-needless-waits.md) finds it too.
- **Symptom.** Servers were added to a cluster, and later some machines crashed and returned. Health is `ok`. When one server is then killed during a drain, 11
  of 64 reads wait, although two complete replicas run. If the same machines crash again while another server is down, 22 of 32 reads of a volume wait,
  although its gateway has run throughout. Status asks for `--confirm-data-loss`.
- **Cause.** A server keeps listing the empty partitions that it gave away before the first volume existed. A machine's crash marked every listed partition as
  unverified, and only the recovery of a member cleared a mark. A copy that a move later created inherited the mark. While a disk had any mark, its settled
  revision did not advance, so no later holder could verify it.
- **Fix.** `DiskAssignment` clears the marks of partitions that the server is no member of, once every row is confirmed. That also cleans the disks of earlier
  releases, and covers retained copies. Three more marks outlasted their cause, or reached beyond it:

  | Case | Fix |
  |---|---|
  | One partition waits for a dead server, and froze the settled revision of its whole disk. | The record has a second, advancing revision, and groups the marks by the restart that made them (`unverified_marks.cc`). |
  | After a crash with one disk absent, `is_log_end_unverified` stays set, and each later restart of the process marked every copy again. | Copies are marked only at the registration that follows the loss of the position file. |
  | An unverified copy awaited a dead server that was only the target of a move. | It skips such a member, since a majority of `replicas` has each acknowledged write. That replaces the special case of [HANG-320](bug-hang-320-damaged-write-on-target.md). |

- **Not a bug.** The finder suspected that stale *failed* marks act alike. By reading, a server reports those as salvageable, and the monitors have it delete the copies.
- **Cost.** Up to eight bitmaps in the disk's record while copies are unverified, once the upgrade is finalized.
- **Tests.** `test_holder_keeps_serving_after_the_second_crash_of_a_machine`, `unverified_marks_test.cc`, and the scenarios `drain_after_past_power_cut`,
  `verify_volume_beside_older_marks`, `crash_process_with_absent_disk` and `restart_machine_beside_dead_target`. The models are `settled_writes.pml` and `awaited_members.pml`.
