# DATA-210: `volume detach` removed a device that was in use

- **Found by** an independent test against the kernel's documentation, run by a model.
- **Symptom.** The detach of the second device of a mounted Btrfs succeeded, and `fsync` then failed.
- **Cause.** The gateway inferred use from `/proc/mounts`, `/sys/fs` and `holders`, which omit further devices of a file system, external journals and ZFS.
- **Fix.** After the flush, the gateway's child process opens the device with `O_EXCL`, which fails if anything has claimed it or a partition. That comes
  last, so that a child which waits for the flush holds no claim. A loop device claims nothing, so `loop/backing_file` is read too, as are Btrfs's `devices`.
- **Cost.** A snapshot's device is now opened too. The first open reads the partition table, and so needs a quorum for the first chunk.
- **Limit.** Without `CAP_DAC_OVERRIDE`, a device of another owner gets only the checks in sysfs ([PROMISE-75](bug-promise-75-device-owner-and-max-part.md)).
- **Test.** `check_external_journal_is_not_detached` in `test_kernel_device_users.py`. The guest's kernel has no module for loop devices, so that check is untested.

**First attempt.** It compared only the text of `loop/backing_file`, which is the path that `losetup` was given. An independent test, run by a model, set
up a loop device through a bind mount, and through a second device node, and the detach succeeded under a mounted file system. The child process now also
compares each loop device's `lo_rdevice` with the numbers of the device and its partitions. It skips a loop device that it may not open. That test's
script checked the fix on Linux 6.12. The project has no test of it, for lack of the module.
