# DATA-5: one damaged index page costs the disk

**Found by** an audit of the code, run by a model. One flipped bit in an index page had the disk formatted, with the only copy of other writes.

**Fix.** A bad page loses only its slots of one chunk, which are [restored from the other members](../docs/internals/replication.md#lost-slots).

**Tests.** `LostPageTest`, `test_lost_index_pages_are_restored_without_erasing_a_disk`, and the simulator's `lose_index_pages_of_last_holder` and
`lose_index_pages_on_two_servers`.

**The audit's two scripts** end with an `IndexError` before they damage anything. They recognize a page by two zero bytes, which hold part of a hash in format 2. With that comparison left out, both
pass. With one damaged page and the other copy dead, 63 of 64 chunks are read and no disk is formatted. With a damaged page on each of two
servers, all 128 are read, and health is `ok`.
