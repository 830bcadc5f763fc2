# PROMISE-16: a server could need 200 MiB of memory per full TB

**Found by** a [comparison of the promises](promise-and-test-comparison.md) with those of release 0.1.0, run by a model. That release promised 100 MiB.

**Cause.** The chunk table packed its unused chunks only beyond 129 MiB per TB, and the allocation bitmap takes another 29.

**Fix.** It packs them beyond 64 MiB per TB. The benchmark's limit is 100 MiB again.

**Cost.** On a full disk, more lookups unpack their chunk first. That needs no device read, and its CPU time was not measured.

**Test.** `StoreStateTest.FullDiskWithSnapshotsTakesAtMost100MiBPerTerabyte`.

The promise is for full chunks. A disk of [sparsely written ones](../docs/internals/storage-engine.md#memory) can still need more.
