# SEC-34: a used device kept its earlier plaintext under an encrypted store

- **Found by** an independent test of the documented limits, run by a model.
- **Cause.** A blank header counted as a blank device, and formatting writes three blocks.
- **Fix.** Before an encrypted format, up to 1,024 blocks are read. If one has data, the device is erased as in a conversion. Otherwise it is discarded.
- **Rejected.** Reading every new device fully, which delays a hard disk by a day.
- **Open as SEC-56,** with an expected failure in `test_used_device_bugs.py`. A little data on a device without discard, and the disks that 0.3.0 has added. Run `disk erase` before such a disk leaves.
- **Cost.** A used device joins after one full read and write. `disk add` returns after 30 s of that.
- **Test.** `test_added_device_loses_its_earlier_plaintext`.
