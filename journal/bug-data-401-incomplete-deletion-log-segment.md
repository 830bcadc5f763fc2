# DATA-401: a new segment of a deletion log could count as complete too early

- **Found by.** A reading of the code for [speed work](snapshot-rotation.md), by a model. It was not reproduced on a cluster.
- **Symptom.** After a recovery from an outdated archive, the leader could miss a deleted snapshot in one disk's log.
- **Cause.** A segment begins with the whole table, in pages by revision, and replaced its predecessor once it had reached the revision at its start. A volume
  that changes meanwhile, for example by an attach, takes its earlier deletions to a later revision. If a page ended between the two, and no further deletion
  followed, neither segment had them. It needs more volumes than a page holds.
- **Fix.** A segment is complete only with a page that reaches the table's present revision.
- **Test.** `DeletionLogTest.SegmentIsCompleteOnlyOnceItHasReachedTheChangingTable`.
