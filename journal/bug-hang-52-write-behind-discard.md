# HANG-52: a write waited for a discard that also covered a chunk without a quorum

- **Found by** an independent test of recorded requests, run by a model.
- **How it showed.** A block already read as zeros, and a write to it waited for as long as the discard did.
- **Cause.** A write waited for the whole of an overlapping discard, so that a repetition could not revert it.
- **Fix.** The replay queue tracks a discard's pieces. A write waits only for a piece that is being written, and a
  repetition omits the written ones. A discard skips a piece that a started write overlaps, and returns to it in a second
  run. That run, like one after a lost attachment, holds the whole range.
- **Test.** `test_discard_holds_only_the_chunks_without_a_quorum[open]`.
- **Cost.** A set entry per written chunk while a discard runs.
