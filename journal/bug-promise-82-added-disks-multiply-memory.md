# PROMISE-82: added disks multiplied `--read-index` and `--index-cache`

- **Found by** a review of the design, and an independent test of its suspicions, run by a model.
- **Symptom.** With one initial and three added disks, a read index that should cover 21% of a volume covered 85% of its cold reads, also after a restart.
- **Cause.** The server divided both sizes by the number of `--disk` options, and each added disk got another share. The default also ignored a cgroup's `memory.high`.
- **Fix.** The shares follow the number of listed or open disks, also in stores that are open. The default uses the lower of `memory.max` and `memory.high`.
- **Shrinking without a stall.** Writes wait while the overlay exceeds its limit, so halving that at once would stop them until millions of entries were flushed. The flusher gets the new limit,
  and writes wait only if the overlay grows by an eighth of that from its lowest size. The read index evicts one shard of about 1,000 pages at a time.
- **Cost.** A change of the number of disks empties the block cache and the address hints.
- **Tests.** `ReadIndexTest.FollowsChangesOfItsLimit`, `IndexCacheShrinksUnderWrites`, `UsesLowerOfMemoryHighAndMemoryMax`, and in `.ci/run full` `test_added_disks_share_the_limit_of_the_read_index`.
