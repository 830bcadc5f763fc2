# HANG-239: a missing tombstone stopped a server, and a read error replaced a store's id

- **Found by** a review of the design and an independent test, both run by models.
- **Cause.** A file that could not be read counted as absent, and a server took a missing key for a lost one without asking.
- **Fix.** A server exits for missing keys only after the monitors have said that the disks are still needed. That also covers a full boot device, and what a crash of 0.3.0 has left,
  which writing the tombstone first would not. A listing has the errors of single files. The id is created only after a listing that shows none, and no sealed key replaces an unreadable file, which may be a tombstone. A first version refused the order instead; the random test showed that an order gets in while the listing fails.
- **Cost.** Without monitors, a server without keys logs the error and waits instead of exiting.
- **Tests.** `restart_server_without_tombstone`, and `KeyRingFaultTest`, which injects random faults of the files across restarts and replacements of the recovery key.
