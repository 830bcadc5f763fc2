# PROMISE-50: `disk erase` found a removed disk locked

- **Found by** an independent test of the servers, run by a model.
- **How it showed.** Once, the documented `disk remove`, `wait --healthy` and `disk erase` failed with "already in use". A later attempt worked.
- **Cause.** A server stops reporting a removed disk at once, but closes its device in a maintenance pass, which runs every 500 ms.
- **Fix.** `disk erase` waits up to 5 s for the lock.
- **Tests.** `test_erase_waits_until_the_disk_is_unlocked`. `test_disk_is_drained_removed_and_erased` no longer repeats the command.
- **Cost.** The refusal of a disk that is in use takes 5 s.
