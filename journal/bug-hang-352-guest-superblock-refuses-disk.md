# HANG-352: one flipped bit kept an unencrypted disk offline if a guest had a file system

- **Found by** an independent review of the fix of DATA-235, run by a model. No release has it.
- **Symptom.** One bit flipped on each of two disks. Both stayed refused, and all 16 partitions stalled.
- **Cause.** A guest's superblock at a searched offset, with any checksum mismatch in a sample, counted as another program's file system. It also forbade the format of a failed store.
- **Fix.** Signatures behind the header of an unencrypted disk are ignored, and the sampling is deleted.
- **Cost.** DATA-235 was open again for those disks, until the [signature record](bug-data-235-file-system-behind-header.md).
- **Tests.** `test_damaged_disk_with_guest_superblocks_is_repaired`, `test_destroyed_store_with_guest_superblocks_is_formatted`.
