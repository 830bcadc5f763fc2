# DATA-97: a VMDK descriptor was imported as a raw image

**Cause.** The signature had to be at offset 0, but a descriptor is text that users edit.

**Fix.** `transfer/text_descriptor.h` searches the leading text of the first 64 KiB for a descriptor's keys, whatever
the encoding, case and white space. It stops at binary data, so a file system that stores a descriptor is accepted.

**Options.** Further signatures would miss the next variant. Refusing all text would refuse valid raw images.

**Tests.** `tests/cluster/test_atomic_imports.py`.
