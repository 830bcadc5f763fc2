# DATA-234: the remedy of `key_remains` advised erasing running servers' boot devices

- **Found by** an independent test of operations, run by a model.
- **Cause.** The finding listed every holder, even before the key was retired, and the remedy did not say that a device must be gone for good.
- **Fix.** Before the retirement it names no server, and says what it waits for. Afterwards it names only the stores that cannot erase the key, each with the reason.
  With [key slots](key-slots.md), erasing them loses no data either.
- **Test.** `remove_server_with_degraded_partitions`.
