# The sealed key in the disk's header

[Encryption at rest](encryption-at-rest.md) kept every copy of a key on boot devices, so that a dead disk's key could be destroyed. DATA-231 showed the price:
reinstalling the boot devices lost all data, with default settings, although the operator had the disks and the recovery key. The decision is now that those two suffice.

| Option | Lost boot devices | And lost etcd | A dead disk's key can be destroyed | Verdict |
|---|---|---|---|---|
| Sealed keys in etcd | Yes | No: the archives are on the encrypted disks | Not in etcd's backups | Not built |
| Sealed keys on the peers' data disks, outside their encryption | Yes | Yes | Only if no holder's disk is dead | Not built: one disk needs others |
| In the superblock | Yes | Yes | No | Not built: a checkpoint of 0.3.0 would zero it, and changing it needs an open store |
| **In two unused blocks of the header** | Yes | Yes | No | Built |

The slots need no new format version and no finalization. Release 0.3.0 ignores them, except that it then searches the whole disk for signatures,
which on ciphertext finds nothing. That follows from reading its code.

**What remains of destruction.** A disk that is still attached has its slots overwritten before its server reports the tombstone. A dead or pulled disk, or
one of a removed server, stays readable with the recovery key, and with nothing else. Replacing that key and destroying the old one ends that.

The copies on other boot devices stay. They cover damaged slots, and disks that have not served since the upgrade.

**Cost.** Two reads of 4 KiB per disk every 10 s. The slots are written as the disk starts to serve, not before; `wait --healthy` waits for them.
