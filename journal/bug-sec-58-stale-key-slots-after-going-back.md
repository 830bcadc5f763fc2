# SEC-58: after going back to 0.3.0, a replaced recovery key still opens every disk

- **Found by** an independent review of the fix of DATA-231, run by a model.
- **State.** Open. No fix was attempted, and the project has no test for it.
- **Symptom.** A cluster runs 0.3.1 without finalizing, goes back to 0.3.0, and replaces its recovery key. With a disk and the old key, `disk key restore` of 0.3.1 installs the disk's key.
  By reading, a disk that is removed under 0.3.0 also keeps its slots.
- **Cause.** `Disk::maintain_store` writes the key slots before the finalization, and 0.3.0 never rewrites or erases them.
- **Lead.** Writing the slots only after the finalization would end it, but would leave an unfinalized cluster exposed to DATA-231, which loses data.
- **Workaround.** Upgrade again, which rewrites the slots. Run `kobalt disk erase` on disks that were removed meanwhile.
