# Independent test of the read index, and of replicas that stay current

## Found: a repeated read saw later changes

- **Cause.** After a device error or a mismatch, a read through the [read index](read-index.md) is submitted again. It then follows deletions and
  folds that were submitted after its admission, so it could resolve a deleted partition as absent, or a deleted snapshot to a later write. No release had the bug.
- **Fix.** The repetition fails with `kConflict` unless it finds the same entries. The client retries.
- **Tests.** `SlowReadTest` failed with a damaged block, and passed with an intact one. Three attempts on real processes, with a
  snapshot deleted during a delayed read error, returned correct data; it is not known whether they reached the repetition after a fold.

## Tried without a wrong answer

- By reading only: the consumers of versions and seals, patched and shared compact pages, the block cache's key, the omitted flush,
  and `translate_members` with members that return, full maps and earlier epochs.
- `random_snapshots`, seeds 70001 to 71500.
- Two recorded histories under faults with an index cache of 256 KiB, 283,665 requests in all. In both, the final deletion of a restored volume timed out.
