# HANG-139: a conversion closed a voter's only disk

- **Found by:** `random_conversions`, before the release of [encryption at rest](encryption-at-rest.md).
- **Symptom:** A server's only disk closed for its conversion, and another server's disk was wiped 3 ms later. No commit had a quorum any more.
- **Cause:** The monitors released the drained disk before the commits that take the vote from its server. `disk remove` had the same order.
- **Fix:** A working disk of a drained server is released once neither the present nor the previous [commit sets](commit-quorum.md) have that server.
- **Tests:** `convert_only_disks_of_voters`, of which 5 in 20 seeds failed before.

Another seed repeated `disk add` every 5 s for a failed, unencrypted disk. Each call postponed the probe that would have erased it, so it
never served. The erasure no longer waits for a probe.
