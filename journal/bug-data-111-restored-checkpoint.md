# DATA-111: a gateway lost writes after its runtime directory was restored from a copy

- **Found by** an independent test of [restarts without monitors](../docs/internals/resumption.md), run by a model, from reading the code.
- **Symptom.** Copy the gateway's `state` directory, stop the monitors, restart the gateway and write. Then kill it, restore the copy
  and start it. It acknowledged writes, and reads returned the earlier data. Without the restore, they returned the new data.
- **Cause.** The lock id proves that the predecessor has ended, but not that the checkpoint is its last. The successor took the restart
  count of its predecessor, and so used versions that R1 ignores. An old checkpoint may also lack a layer, or precede a clean detach.

| Option | Result |
|---|---|
| Take the base sequence from the monotonic clock | Not built. It orders the versions, but leaves the old layers and the clean detach. |
| Compare the change time with a saved one | Not built. The rename changes it, so it would need a second file. |
| The file names its own inode and birth time | Chosen. Each save creates a new inode, so an overwrite in place is detected too. |

- **Later.** A rollback of the whole file system keeps the inodes: [DATA-131](bug-data-131-rolled-back-file-system.md).
- **Test.** `CheckpointFileTest.RestoredCopyIsInvalid`.
