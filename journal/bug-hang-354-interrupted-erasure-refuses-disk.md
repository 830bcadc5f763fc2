# HANG-354: a crash during a disk's erasure stopped `cluster encrypt`

- **Found by** an independent review of the fix of DATA-235, run by a model. No release has it.
- **Symptom.** After the restart the disk was offline with a guest's ext4 as the reason. It kept its plaintext, and no other disk was converted.
- **Cause.** The erasure runs from the end to the start. The record and a guest's superblock were still there, and the sampling took the erasure's zeros for another program's writes.
- **Fix and cost.** Those of HANG-352. Only unencrypted disks are erased.
- **Test.** `test_conversion_continues_on_a_partly_erased_disk`.
