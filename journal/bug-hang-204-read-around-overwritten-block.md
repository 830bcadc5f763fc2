# HANG-204: a clone's read waited for an origin block that it did not need

- **Found by** a check that was not recorded. A model found the other three forms by reading the code.
- **Symptom.** A clone has overwritten block 1. The origin's block 1 is damaged on two servers, and the third is down. A read of blocks 0
  to 2 waited.
- **Cause.** `CachedRead` fetched one range from its first missing block to its last, and narrowed that only after an error. This fetch
  waits instead of failing. The same mistake had three more forms:
  - A read passed its whole range to the origin's origin, even the blocks that the nearer one had. If such a block was lost, the read
    failed with an I/O error although all its data was intact.
  - A read waited for the cache's claim of another read, which itself waited for a different block.
  - A flatten waited for a piece of 256 KiB of the origin, although the clone had overwritten the unavailable block.
- **Fix.** `Origin` passes a mask of the needed blocks down the chain. A request across gaps is replaced by one per range if it fails or
  takes 1 s, or 16 times the mean latency if that is longer. After the same time a read fetches the blocks that another has claimed. A
  flatten's read that takes 4 s is repeated block by block without the clone's own blocks, so overwriting the block also ends a wait that
  has begun. That timeout doubles up to 64 s, so that a slow origin is still copied.
- **Rejected.** Always sending one request per range needs no timeout, but makes 128 requests of a 1 MiB read of a clone in which every
  second block is written.
- **Cost.** In that state, the first read of such blocks takes 1 s for each origin that has such a gap.
- **Tests.** `test_clone_is_read_and_flattened_around_an_overwritten_origin_block`, and in `CloneTest`,
  `ReadDoesNotWaitForOverwrittenOriginBlock`, `ReadDoesNotWaitForTheClaimOfAStalledRead`,
  `FlattenEndsOnceTheUnavailableOriginBlockIsOverwritten` and `ReadsAroundOverwrittenBlockWithOneRequest`.
