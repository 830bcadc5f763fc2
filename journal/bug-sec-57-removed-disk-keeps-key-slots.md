# SEC-57: a removed disk keeps its key slots if its server restarts before the key is destroyed

- **Found by** an independent review of the fix of DATA-231, run by a model.
- **State.** Open. No fix was attempted.
- **Symptom.** A disk from `disk add` is removed while another server is down, and its own server restarts. `disk.key_destroyed` is logged, but both slots are intact, so the recovery key still opens the disk.
- **Cause.** After the restart no `Disk` exists for the removed path, so `DiskSet::erase_key_slots` finds nothing to erase. A disk from `--disk` is not affected.
- **Lead.** Keep the path until the key is destroyed, in the key ring or in the monitors' order. Either is a new stored field.
- **Workaround.** Run `kobalt disk erase` on the removed disk.
- **Test.** The expected failure `test_removed_disk_loses_its_key_slots_after_a_restart`.
