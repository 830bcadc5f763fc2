# Stored rows

A recovery from an outdated archive guessed lost moves from which copies existed, which caused
DATA-75. docs/internals/row-recovery.md has the rules that replace the guesses. No option was measured.

- **Location.** A table in reserved blocks would be written in part, but needs reads at each opening
  and its own handling of damage. The disk's record is durable before any later mutation, so a
  deletion needs no wait. It is written whole: an estimated 4 to 10 bytes per row, or 260 KB on a
  server with all 65,536 partitions. Rows that exceed the record's 1 MiB are not stored, and the
  server then confirms none.
- **Sources.** A source that has not stored a move answers as recovering, so the target asks again.
  That needs no queue of requests.
- **Reports.** An inventory travels with a heartbeat when the leader asks. With the registration, a
  new leader would not receive it.
- **Amnesia.** "All disks are open" is not enough for a report to count: a wiped server has all its
  disks and no rows. `first_epoch` records since when its rows are complete.
- **Unknown servers.** A recovered row may name servers that the archive lacks. They enter the map
  without an address, so that status can name them.
- **Before finalization** no rows are stored, so a possibly outdated state is refused. Keeping the guesses for that
  interval would have kept DATA-75.
- **Copies that 0.2.0 kept for a later merge** are abandoned at finalization. Without their mark they would be deleted
  as ordinary retained copies, and a late merge is the cause of DATA-86.
