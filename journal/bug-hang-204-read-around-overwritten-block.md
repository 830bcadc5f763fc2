# HANG-204: a clone's read waits for an origin block that it does not need

- **Symptom.** A clone has overwritten block 1. The origin's block 1 is damaged on two servers, and the third is down. A read of blocks 0 to 2 waits.
  It completes if each block was read alone first, or without the damage.
- **Cause.** `CachedRead` fetches one range from its first missing block to its last, and narrows that only after an error. This fetch waits instead of failing.
