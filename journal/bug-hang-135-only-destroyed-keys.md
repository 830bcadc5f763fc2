# HANG-135: a server whose keys were all destroyed never started

- **Found by:** An independent test of [encryption at rest](encryption-at-rest.md), run by a model, before its release.
- **Symptom:** A controller or a server's only disk failed until the data was rebuilt and the keys were destroyed. After the reboot that
  repaired it, the server exited at each start, and advised restoring the keys. Unencrypted, it formats the disks and serves.
- **Cause:** A server exits if no disk is available, before it asks the monitors. Only their answer lets it format a disk with a destroyed
  key.
- **Fix:** A disk with a tombstone does not count for that exit. The tombstone alone still permits no format.
- **Tests:** `restart_server_with_only_destroyed_keys`.
