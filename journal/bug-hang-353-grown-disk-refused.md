# HANG-353: an encrypted disk that had grown onto used space was refused at its next start

- **Found by** an independent review of the fix of DATA-235, run by a model. No release has it.
- **Symptom.** Each disk grew onto an old ext4. After a clean restart no server came up.
- **Cause.** The record kept the signatures of the first search, and any other counted as new.
- **Fix.** `earlier_signatures` has an entry `size_bytes=N` with the searched size. At another size nothing is refused, and the list is replaced.
  Searching during the growth was rejected, since a disk can also grow while its server is down or runs release 0.3.0.
  The [signature record](bug-data-235-file-system-behind-header.md) has since replaced that field, and has the number of searched offsets.
- **The same mistake elsewhere.** Signatures are compared by offset, because old data can change its detected type when a part of it is overwritten.
  Zeros are counted per sector, because a torn write of ciphertext with a chance magic number passed for a superblock.
- **Cost.** A file system that is created between a growth and the next opening is not noticed. By reading, the added space keeps its earlier plaintext until it is used, as in SEC-56.
- **Tests.** `test_disk_that_has_grown_onto_a_file_system_opens`, `test_torn_ciphertext_with_a_magic_number_is_no_signature`. The comparison by offset has no test.
