# DATA-235: a file system behind the header of a labelled disk was overwritten

- **Found by** an independent test of the journal's caveats, run by a model.
- **Cause.** Only the header and the last MiB were searched, because guests choose the bytes between them.
- **Fix.** Each MiB up to 64 MiB, and the powers of two beyond, are searched too. After a hit the store is first opened read-only. An encrypted disk is refused if the
  signature was not there at its first search, which its record keeps. An unencrypted disk is refused if a sample of its chunks has been overwritten, which no guest can cause.
  A damaged store with a signature is not formatted.
- **Rejected.** Refusing on the signature alone lets one guest take every unencrypted disk offline. Sampling at every start finds damage before the scrub and slows restarts.
- **Open as DATA-350,** with an expected failure in `test_used_device_bugs.py`. A file system at another offset, since a full search reads the whole disk at each start. On an unencrypted disk, one that has overwritten no
  sampled block: in free space it is byte for byte what a guest's deleted blocks can be.
- **Cost.** About 160 reads of 4 KiB whenever a disk is opened.
- **Tests.** `test_file_system_behind_the_header_is_left_unchanged`, `test_signature_in_free_space_of_an_unencrypted_disk_may_be_a_guests`.
