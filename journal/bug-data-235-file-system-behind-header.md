# DATA-235: a file system behind the header of a labelled disk was overwritten

- **Found by** an independent test of the journal's caveats, run by a model.
- **Symptom.** A disk of a stopped server got an ext4 file system at 16 MiB, without a partition table. The server started, and overwrote it.
- **Cause.** Only the header and the last MiB were searched, because guests choose the bytes between them.
- **Fix.** A server searches each MiB up to 64 MiB, and the powers of two beyond. A *signature record* in the header lists the offsets at which a signature is no evidence:
  those that had one at an earlier search, and those to which the server has written a magic number. Such a write waits until the record is durable.
  Any other signature keeps the disk offline, before its store is opened.
- **Cost.** About 160 reads whenever a disk is opened, and a comparison for each write. The first guest's superblock at an offset waits for one more write and flush.
  It is a new block of the header, so a disk is protected only once the upgrade to 0.3.1 is finalized.
- **Tests.** `test_file_system_behind_the_header_is_left_unchanged`, `test_own_disk_signatures.py` and `SignatureTrackerTest`.

## What remains

DATA-350, with an expected failure in `test_used_device_bugs.py`: an offset that is not searched, since a full search would read the whole disk at each start.
On an unencrypted disk, also a format outside the table of `io/device_signatures.cc`, and an offset that has ever had a guest's superblock.
If the record cannot be written, the guest's write proceeds, so that one bad sector stops no disk. A restart before the next attempt then refuses that disk.

## Options

| Option | Result |
|---|---|
| Refuse on the signature alone | Rejected. One guest could take every unencrypted disk offline. |
| Refuse an unencrypted disk with a signature if one of 128 sampled chunks fails its checksum | Built, and undone. The guess was that a signature and damage rarely coincide. But 3 of 12 ordinary ext4 images landed on a searched offset, on all three replicas, so one flipped bit (HANG-352) or an interrupted erasure (HANG-354) kept a disk offline for good. |
| Never format a damaged store that has a signature | Built, and undone. Without the record, the signature may be a guest's, older than the store, or in space that was added. |
| Keep the signatures of an encrypted disk in its owner record | Built, and replaced. The file system could destroy that record, and unencrypted disks had no protection. |
| Require many mismatches, or one in the signature's own block | Not built. An interrupted erasure causes the first, and a lost write over a guest's freed superblock the second. Guests choose the bytes, so no test of the contents tells the two cases apart. |
| Record the signatures at a clean stop | Not built. It does not cover a crash, and a lost write can still uncover a guest's superblock. |
| Never allocate the searched blocks | Not built. It needs a migration of existing blocks, and the log, which has guests' checksums, covers most of them. |
| Record each offset before the write | Chosen. It judges the block's history instead of its contents. Offsets are never removed, so a lost write uncovers nothing new. |
| The same with libblkid instead of a table | Not built. The log passes a searched offset once per MiB, and a probe of one block says nothing about what a later write to the other completes. |
