# Encryption at rest

`grep` found a guest's rows on a server's disk, so a dead disk could not go back to its vendor. The difficult part is the keys:
they must be erasable without the disk, and must never be the reason for a loss or an outage.

## Custody

| Option | Restart without monitors | Lost etcd | Lost boot device, new chassis | Erasure of a dead disk's key |
|---|---|---|---|---|
| Wrapped key in the disk's header, as in LUKS | Yes | Yes | Yes | **No** |
| Derived from one cluster secret | Yes | Yes | Yes | **No** |
| In etcd | **No** | **No**: the archives are on the encrypted disks | Yes | **No**: backups keep it |
| A key server | Needs that server | Yes | Yes | Yes |
| TPM | Yes | Yes | **No** | Yes |
| Boot device, and sealed copies on peers' data disks | Yes | Yes | Yes, even all at once | **No**: a holder's dead disk keeps its copies |
| **Boot device, and sealed copies on peers' boot devices** | Yes | Yes | Yes, unless four are lost together | Yes |

Only the last was built. Its weakness is the simultaneous loss of many boot devices, as in a mass reinstallation. That cannot be
closed by the recovery key alone: if it sufficed to open a disk, no key could be destroyed. [Key slots](key-slots.md) later reversed that choice.

The recovery key is asymmetric, so servers seal without holding a secret that opens other servers' keys. Sealed keys travel in
heartbeats, which needed no new connection, and the leader keeps them only in memory.

Three things were wrong in the first design, and were found by reading it:

- A holder's report that it lacks a key does not prove an erasure, and a reinstalled holder lacks every key. Hence tombstones and store ids.
- The tombstone was an empty file. A key file that a crash had truncated then looked erased, and the running server would have shredded
  the key that an operator restored.
- Copies were made equal to the first one found. With the owner's lost, one damaged copy would have replaced the intact ones.

An empty disk that was released could register again under its old id, while its key was being erased. It is now formatted instead.

## The layer

A `BlockDevice` between the store and the takeover fence encrypts everything after the 32 header blocks.

| Concern | Result |
|---|---|
| Torn writes | XTS works on 16 bytes, so each sector has its old or its new content, as before. |
| Discarded and unwritten blocks | They decrypt to noise. The store reads meaning into zeros only in the header, so no special case is needed. |
| Labels, the takeover mark, the search for signatures | They use only the header and the unwritten last MiB. |
| One flipped bit in the last commit | It garbles 16 bytes, so the search runs on the ciphertext. |
| A wrong key | The log would look empty. The disk id is therefore the key's fingerprint. |

The first search tried all 32,768 bits of every damaged log block that had the right format id, stale ones included, and one simulator seed
timed out. A wrong offset or format id now limits it to the 32 bytes that hold them.

## The library

libipsec-mb has no XTS. One run each, with 256 KiB units on one core of a saturated AMD EPYC machine with VAES:

| AES-256-XTS | GB/s |
|---|---|
| OpenSSL 3.0 | 4.3 |
| libgcrypt 1.10 | 7.1 |

A unit test compares the two.

## Conversion

| Option | For | Against |
|---|---|---|
| In place behind a watermark, with a journal of the zone in flight | No spare space or network | A new crash protocol that rewrites every block of a serving disk, with its own cases for lost writes, unreadable blocks and salvage |
| Fail the disk and rebuild it | Works with three disks | Two copies meanwhile |
| **Drain, overwrite, format** | Three copies throughout, and existing mechanisms | Moves the data twice, and needs room for one disk |

Formatting writes three blocks, so without the overwrite the old data would have stayed readable in the free space.
