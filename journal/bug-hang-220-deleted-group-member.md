# HANG-220: deleting a member of an open group crashed every monitor

- **Found by** an independent test of backups, run by a model.
- **Symptom.** `volume delete` during a backup of several volumes succeeded. The leader then aborted, and so did each later one.
- **Cause.** The deletion did not check for an open group. A user's snapshot prevents a deletion anyway, but a backup's does not. The coordinator
  looked the deleted member up with `at()`.
- **Fix.** Three layers:
  1. A deletion waits for the group, like every other command.
  2. The leader [validates each command](command-validation.md) and undoes one that breaks a group.
  3. The first batch of each tick aborts the snapshots of a group that lacks a member, and the coordinator ignores such a group. So a stopped cluster
     runs again once a monitor is upgraded. The index of open groups had only their first members, so this needs an index of all members.
- **Cost.** The deletion waits for about a second, and for 11 s if a holder is silent.
- **Tests.** `test_stopped_control_plane.py` crashes the real monitor of 0.3.0, with the first and with the last member deleted, and upgrades it.
  `snapshot_groups_test.cc` has the rules.

## The other aborts

Every `KOBALT_CHECK`, `at()`, `value()` and unchecked lookup of `src/monitor` was listed. Those of the catalog, the groups and the backup jobs were
traced to the states that reach them:

| Place | Reached by | Now |
|---|---|---|
| The coordinator, `load_members` | This bug; a recovery that repeats a member's deletion or hiding | The group is aborted. |
| `purge_expired_volumes` (HANG-310) | The same draft adopts, from a later archive, a clone of the expired volume. Each leader would get that archive again. | It checks the draft's record. |
| `release_unused_origins`, `select_with_hidden_origins`, `mark_snapshots_ready` | No known state | They tolerate the absence. |
| The limit of snapshots | A recovery adds a 256th, after which `==` never applied. | `>=` |
| The indexes of `ClusterState` | None: `apply_volume` derives them from the records. | Unchanged |

The lookups of servers rely on one invariant, that each server of the map has a record, and were not traced singly. An invalid map delta
still aborts the leader that drafts it, before anything is committed.

## DATA-310: a group could include an unverified volume

Found by reading. `snapshot create` refuses an unverified volume, but the form with several volumes did not. An abort or restart of the group then
derives a new layer map, and the servers fold the layers that a later archive may still need. It is now refused; see `UnverifiedVolumeJoinsNoGroup`.
