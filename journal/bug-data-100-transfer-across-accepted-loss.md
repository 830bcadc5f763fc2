# DATA-100: a transfer that outlasted an accepted loss reported a plain success

An import stalls on a lost partition, and continues once the loss is accepted. It then committed without the blocks that it had written there.
An export checked the mark `altered` only at its start, so it wrote zeros without the warning.

**Fix.** The accepted loss fences every importer with a chunk in its partitions, whether or not it confirms the epoch. An export checks the mark again at its end.

**Tests.** `test_abandoned_copies.py`.
