# DATA-6: a transient device error counts as permanent

**Found by** a model's replay of failures that users of other block stores have reported. A read that returned zeros once, a short burst of errors,
or an unreadable unused sector had disks formatted or given up.

**Fix.** The store repeats reads and writes, with the superblocks as a control. If those fail too, the disk is only
[offline](../docs/internals/storage-engine.md#device-errors). A bad block is good again once it reads correctly.

**Tests.** `tests/storage/transient_error_test.cc` and `tests/cluster/test_offline_disks.py`.
