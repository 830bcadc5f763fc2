# HANG-24: block status seals every empty chunk

**Found by** an independent test of the clients, run by a model. After a gateway's crash with one server down, block status or a snapshot of an empty 2 TiB volume
filled the chunk table, and all volumes got `ENOSPC`.

**Fixed in part.** The table is no longer of fixed size ([HANG-1](bug-hang-1-chunk-table-full.md)), so the commands and other volumes' writes succeed.
`ChunkTableGrowsUntilItsBytesFillDisk` tests that.

**Still open.** Each empty chunk still gets a seal. In the script they take 155 MiB on all replicas together, and the returning server can need over 40 s
to copy them. One seal per volume and partition would avoid that, and needs a new kind of record in the store and in repair.

| Option | Why it was not built |
|---|---|
| One seal per volume and partition | Every read, merge and digest would have to consult it. With 65,536 partitions it covers 8 chunks of a 2 TiB volume, and about one of a typical volume. |
| Report an unreconciled chunk as a hole, without a seal | The absent server may hold an interrupted write, which would later appear in a block that was reported as zeros. |
| Report it as data | A copying tool then reads it, which needs the same seal. |
