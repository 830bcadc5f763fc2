# HANG-24: block status seals every empty chunk

**Found by** an independent test of the clients, run by a model. After a gateway's crash with one server down, block status or a snapshot of an empty 2 TiB volume
filled the chunk table, and all volumes got `ENOSPC`.

**Fixed in part.** The table is no longer of fixed size ([HANG-1](bug-hang-1-chunk-table-full.md)), so the commands and other volumes' writes succeed.
`ChunkTableGrowsUntilItsBytesFillDisk` tests that.

**Narrowed.** The returning server merged each of those chunks by itself, with a request and a commit, four at a time, and paced as 32 KiB. Now it merges a few chunks of
a page, and gives their seal to all that have the same digest, in one commit, paced as 1 KiB each. That cut the traffic from 351 to 51 bytes per chunk. A partition with few chunks of the volume gains little.
`test_returning_server_copies_the_seals_of_empty_chunks_together` tests it.

**Still open.** Each empty chunk still gets a seal. In the script they take 150 MiB on all replicas together. One seal per volume and partition would avoid that, and needs a new kind of record in the store and in repair.

| Option | Why it was not built |
|---|---|
| One seal per volume and partition | Every read, merge and digest would have to consult it. With 65,536 partitions it covers 8 chunks of a 2 TiB volume, and about one of a typical volume. |
| Report an unreconciled chunk as a hole, without a seal | The absent server may hold an interrupted write, which would later appear in a block that was reported as zeros. |
| Report it as data | A copying tool then reads it, which needs the same seal. |
| Create a chunk on a quorum before its first write, so that a chunk that a quorum lacks has no interrupted write | The first write to each chunk would take two round trips, and the writes of earlier releases would not be covered. |
