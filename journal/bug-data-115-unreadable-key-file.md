# DATA-115: a key file that could not be read was replaced by its sealed copy

- **Found by:** An independent test of [encryption at rest](encryption-at-rest.md), run by a model, before its release.
- **Symptom:** A key file belonged to another user, as after a copy from the old boot device. Seconds after the server's start, the file had
  only the sealed key. Without the recovery key, the disk was lost. A passing read error did the same.
- **Cause:** The store omits a file that it cannot read, so the leader ordered the missing copy, and the server renamed it over the file.
  The order could also overtake `disk key restore`.
- **Fix:** A server ignores orders to store its own disks' sealed keys. It never reported or used those.
- **Tests:** `start_server_with_unreadable_key_file`.
