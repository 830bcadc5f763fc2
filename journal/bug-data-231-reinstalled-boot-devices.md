# DATA-231: reinstalling the boot devices lost all data

- **Found by** an independent test of the documented limits, run by a model.
- **Symptom.** After all servers were reinstalled and the leader had changed, every `join --recovery-key` failed with "no sealed key".
- **Cause.** Sealed keys were only on boot devices and in the leader's memory.
- **Fix.** Each disk has its own sealed key in [two key slots](key-slots.md). The join and `disk key restore` read them, also without monitors.
- **Cost.** The recovery key opens a dead disk whose key was destroyed.
- **Tests.** `test_key_slots.py`. `test_no_disk_or_etcd_shows_data_or_keys` asserted that no disk has a sealed key; it now asserts that exactly the disk's own two slots have it.
