# HANG-40: a guest's checksum stopped a server from starting

**Found by** an independent test of the store, run by a model. A guest repeatedly wrote blocks whose CRC32C is the magic number of UFS. After 20 to
50 s one lay where libblkid looks for it, and the server's next start failed with "it holds data of type ufs".

**Cause.** Any signature in a labelled disk's first MiB counted as another program's. That includes the start of the log, whose records hold the
guests' checksums. A signature in the data area could likewise keep a failed disk from being formatted.

**Fix.** If the header has a label and nothing that Kobalt did not write, the search gets only a copy of the header and of the last MiB.

**Test.** `test_server_starts_with_the_ufs_magic_number_in_its_log`.

**Cost.** On a labelled disk, a program's data goes unnoticed if it has written to neither of those parts.
