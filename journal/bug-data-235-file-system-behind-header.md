# DATA-235: a file system behind the header of a labelled disk is overwritten

- **Found by** an independent test of the journal's caveats, run by a model.
- **Cause.** Only the header and the last MiB were searched, because guests choose the bytes between them.
- **State.** Open for unencrypted disks, which include the case that found it, and for an encrypted disk whose record the file system has destroyed.
- **Fixed part.** Each MiB up to 64 MiB, and the powers of two beyond, are searched too. After a hit on an encrypted disk the store is first opened read-only.
  The disk is refused if its record lists the signatures of a search at the same device size, and none of them has that offset. Kobalt writes only ciphertext there.
- **Cost.** About 160 reads of 4 KiB whenever a disk is opened.
- **Tests.** `test_file_system_behind_the_header_is_left_unchanged` and `test_own_disk_signatures.py`. The expected failure is `test_file_system_over_the_store_is_left_unchanged`.
  Offsets that are not searched are DATA-350, with an expected failure in `test_used_device_bugs.py`; a full search would read the whole disk at each start.

## Options for the rest

| Option | Result |
|---|---|
| Refuse on the signature alone | Rejected. One guest could take every unencrypted disk offline. |
| Refuse an unencrypted disk with a signature if one of 128 sampled chunks fails its checksum | Built, and undone before the release. The guess was that a signature and damage rarely coincide. But 3 of 12 ordinary ext4 images landed on a searched offset, on all three replicas, so one flipped bit (HANG-352) or an interrupted erasure (HANG-354) kept a disk offline for good. |
| Never format a damaged store that has a signature | Built, and undone. Without the record, the signature may be a guest's, older than the store, or in space that was added. |
| Require many mismatches, or one in the signature's own block | Not built. An interrupted erasure causes the first, and a lost write over a guest's freed superblock the second. Guests choose the bytes, so no test of the contents tells the two cases apart. |
| Record the signatures at a clean stop | Not built. It does not cover a crash, and a lost write can still uncover a guest's superblock. |
| Never allocate the searched blocks | Not built. It would be sound, and needs a new disk format and a migration of existing blocks. |
