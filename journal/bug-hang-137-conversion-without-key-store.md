# HANG-137: the conversion erased a disk that it could not format

- **Found by:** An independent test of [encryption at rest](encryption-at-rest.md), run by a model, before its release.
- **Symptom:** On a server with a read-only boot device, a working disk was drained, erased and left offline. No other server's disk was
  converted after it.
- **Cause:** The monitors chose a disk without regard to its server's key store.
- **Fix:** They skip a server whose store fails, and cancel its conversion. Every heartbeat has the inventory of such a store. A store that
  first fails at the format still cost that disk, until [HANG-255](bug-hang-255-key-store-during-conversion.md).
- **Tests:** `convert_disks_with_read_only_boot_device`.
