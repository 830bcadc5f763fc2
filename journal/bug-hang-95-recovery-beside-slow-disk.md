# HANG-95: a restarted server's recovery waits for another member's slow disk

**Open.**

**Found by** an independent test of recorded histories, run by a model. Server 1 restarted after a crash while each operation of server 2's disk
took a random time of up to 0.1 to 0.4 s. At queue depth 128, a write waited over the documented 3 s in 14 of 22 runs, and at most 8.3 s.
With server 2 paused, the wait was 1.1 s. No data was lost.

**Cause.** Rule R10 lets the server vote for a chunk after it has merged from every member that is not unreachable, and a slow member keeps
answering. `ChunkRepairer::recover_chunk` merges in the row's order, so the data may come from the slow disk. Even a comparison of versions
can wait for that disk, which must first resolve the chunk's recent writes.

| Attempt | Result |
|---|---|
| After 300 ms, start a second recovery with the first source last, and keep that source last if the second one ends first | It keeps R10. In 11 runs each, waits over 5 s fell from 4 runs to none, waits of 3 s or more from 9 to 3, and the longest from 8.3 to 4.8 s. It is not in the code: it still misses the bound, it can double the transfers of an overloaded server, and no simulator scenario was found that fails only without it. |
| Skip the slow member | Not tried. That member may hold the only copy of an acknowledged write (DATA-40). |

**Test.** `test_restarted_server_votes_within_3_seconds_while_another_disk_is_slow` is expected to fail in some runs; it did in 1 of 3.
The delay must be random: a fixed one did not show the wait.

## Less work for the slow disk

A recovery now merges from the fastest member first. A merge whose source took over 20 ms also reads its own versions again before it fetches,
because that source reports the guests' writes that have reached this server meanwhile.

The test no longer shows the bug with or without these changes: the longest write of 12 runs each was 1.0 to 2.6 s. So their gain is not measured.
The bug stays open, because the comparison with the slow member still has no bound.
