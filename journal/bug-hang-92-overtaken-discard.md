# HANG-92: an overtaken discard held the writes of its whole range

- **Found by** an independent test of the client, run by a model.
- **How it showed.** A write overtook a discard in a chunk without a quorum. Later writes to the discard's other chunks waited
  for that quorum. No release had the bug.
- **Cause.** Since [HANG-65](bug-hang-65-discard-starves.md), a discard that must run again held every write in its range.
- **Fix.** It repeats only the pieces that it skipped, and holds only the writes that overlap them. It runs again as soon as
  one of them has no started write.
- **Test.** `test_overtaken_discard_holds_only_the_chunk_without_a_quorum`.
- **Cost.** None known. A discard whose first run a handover interrupts still holds its whole range.
