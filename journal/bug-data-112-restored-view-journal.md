# DATA-112: a rolled-back disk served after the runtime directory was restored with it

- **Found by** an independent test of [restarts without monitors](../docs/internals/resumption.md), run by a model, from reading the code.
- **Symptom.** Without monitors, a server's disk and `.positions` were restored from copies of one moment. The server resumed, and formed
  a quorum with a replica that had missed a write, so a read returned the older data. With only the disk restored, the read waited.
- **Cause.** The position file is the only evidence for R15, and it was as old as the disk. Nor do the monitors check a disk that already serves.
  Every prefix of a view journal is valid too, so a restored or truncated one would forget epochs and fences.

| Option | Result |
|---|---|
| Compare the journal with the epoch in the disks' records | Not built. It misses disks that are restored with the journal. |
| The journal names its own inode | Not built. It is appended to, so an overwrite in place keeps the inode. |
| A second file has the journal's inode, size and change time | Chosen. No copy can set a change time. |

- **Cost.** An `fstat` and a `pwrite` per record. After a crash between a record and its stamp, the server waits for the monitors.
- **Later.** A rollback of the whole file system, and a restore of only a disk and its position file: [DATA-131](bug-data-131-rolled-back-file-system.md).
- **Tests.** `JournalFileTest`.
