# DATA-160: a skipped write hid a lost write of an earlier holder

- **Found by** an independent test of the fix of [DATA-104](bug-data-104-single-copy-on-full-replicas.md). No release had the bug.
- **Sequence.** A and B acknowledge a write that C misses. A's machine crashes, and its disk loses the write. The volume is detached cleanly and
  attached again. The new holder overwrites the block on B alone, and gets `ENOSPC` from A and C.
- **Symptom.** A did without the second write, voted, and sealed the chunk with C. The block returned to its content before the first write.
- **Cause.** The holder's report proves that A has lost no write of that holder. But B had the first write only as the second one's predecessor.
- **Fix.** A skips a write only if its generation is the volume's first, or A has a seal of that generation, which decides all earlier writes.
- **Cost.** Otherwise the chunk waits for space, as in HANG-150. That needs an attach which A's record does not cover, so one from less than a second
  before the crash, or later.
- **Test.** `test_failed_write_hides_no_lost_write_of_an_earlier_holder`.
