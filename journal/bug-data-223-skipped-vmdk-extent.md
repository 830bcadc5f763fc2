# DATA-223: a VMDK extent was silently left out

- **Found by** an independent test of backups and imports, run by a model.
- **Symptom.** A descriptor with the extents a, b (`RDONLY`) and c was imported as a, c.
- **Cause.** QEMU 7.2 skips a line whose access mode or type it does not read, and reads an extent twice after an empty line.
- **Fix.** The import compares the descriptor's extents with those that `qemu-img info` reports, for each layer of the chain, and refuses a difference.
- **First attempt.** It compared only sizes, and skipped lines that it could not parse. An independent test passed both with edited descriptors.
- **Test.** `test_vmdk_descriptor_is_imported_whole_or_refused`.
