# DATA-98: an outdated archive's open operations destroyed later data

**Found by** an independent tester, who read the code for everything that changes the layer map of an unverified volume.

| Open in the archive | What the recovery did | Result, also after a later archive was taken over |
|---|---|---|
| A delta import | Its fence aborted the import, which made every later layer garbage. | The imported snapshot and all later writes were lost. |
| A snapshot of several volumes | The leader restarted the group, which folded all later layers into one. | Every later snapshot read as the volume's latest content. |
| A raw import | Nothing | Without a later archive, the volume could only be deleted. |
| A restore of a backup | By the code, the job failed and deleted its volume. | |

The first two were reproduced, and passed when the archive was from just after the operation.

**Fix.** Nothing changes the rules of a layer map between the recovery and `volume accept`.

- An open group's snapshots are dropped, like any lost snapshot. Keeping them would be wrong if a lost change had restarted the group.
- An open import becomes the snapshot `kobalt-incomplete-import`, so the operator keeps the content or rolls it back. Aborting at
  `volume accept` would lose the later writes, and committing would publish a mixture.
- A repeated deletion of a snapshot leaves the layer map too. By argument only, its fold could bring back rolled-back blocks.
- A restore job changes only a volume that still names it as its importer.

**A pending marker.** If the archive ended between the import's start and its holder's first report, the marker was not ready. Only an attachment makes it
so, and the marker refuses attachments. A test met that order by chance. An import that is killed at that point before finalization leaves the same state.
Export, rollback, clone and attach of the marker now hold the volume until it is ready. Declaring it ready in the recovery would be wrong for a volume
whose earlier holder had crashed, since its last writes are not sealed.

**Tests.** `test_outdated_archive.py`, and the scenarios `recover_archive_with_open_import` and `recover_archive_with_open_group` with the mutations
`recovery_keeps_open_import` and `recovery_keeps_open_group`.
