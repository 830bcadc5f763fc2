# SEC-20: an unencrypted disk that had lost its header was formatted with a key, and kept its data

- **Found by:** An independent test of [encryption at rest](encryption-at-rest.md), run by a model, before its release.
- **Symptom:** During a conversion, a disk with a zeroed header became an encrypted one whose free space showed the guests' data. Its
  removal would have logged a destroyed key.
- **Cause:** Only a failed disk was erased, and a device without a header is blank.
- **Fix:** While a server lacks a registered disk for which it has neither a key nor a tombstone, its blank devices are erased first. Each
  gets an unencrypted label for that, so a restart continues the erasure. Erasing every blank device would delay each new disk by a full
  read, and samples would miss a little data. A real replacement of an unencrypted disk now pays that read, as do blank disks that a server
  without its keys registers in place of its old ones. A cluster that was founded encrypted never pays it. A first run on real processes
  passed without the fix, presumably because the rebuild had overwritten the same blocks.
- **Tests:** `convert_disk_with_zeroed_header`, `reinstall_server_with_blank_disks`.
