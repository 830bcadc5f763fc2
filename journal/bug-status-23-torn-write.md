# STATUS-23: a chunk that waited after a torn write did not count as stalled

**Found by** an independent test of the fix of [DATA-40](bug-data-40-damaged-last-commit.md), run by a model. After a power cut with one server still down,
reads waited while status said `degraded` and "0 stalled".

**Cause.** A chunk with dropped writes does not vote, but its server reported the partition only as incomplete, which counts as a voter.

**Fix.** The server reports the partitions in which a repair has left dropped writes. Such a copy counts in no quorum for the status, which names the
torn write as the reason. A chunk that the first repair resolves is never reported.

**Test.** `test_only_the_chunk_of_a_damaged_last_commit_waits_for_its_other_holder`.
