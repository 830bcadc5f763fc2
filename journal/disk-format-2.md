# Disk format 2 and passing device errors

Release 0.1.0 trusted CRC32C to identify a block, took one failed read for permanent damage, gave up a whole disk for one
bad index page, and kept its chunk table in a fixed share of the log. [docs/reference/disk-format.md](../docs/reference/disk-format.md) has the result.

## A superset, not a copy

The first plan was to copy one partition at a time into a second engine through the disk's free space. That needs two
engines on one allocator, and writes every block again. But an entry of version 1 has 40 bits that are always zero, a
reference one, and a log block 16. Version 2 uses those, so both kinds of entry can share a page. Migration became a
background walk that reads data and writes only the index, with no crash cases of its own.

| What an entry stores | For | Against |
|---|---|---|
| 64 bits of XXH3 | The smallest collision rate | The client's CRC32C is lost, so the server recomputes it on every read and the check is no longer end to end. A new entry layout. |
| 32 bits of XXH3 and the CRC32C (chosen) | One layout; the client still verifies its own checksum | A wrong block with an equal CRC32C passes once in 2^32 |

The seed is the disk's format id. A guest then cannot prepare a collision, and replicas do not share one.

## Damage or outage

Repeating a read cannot tell a bad sector from a controller that is away for two seconds, and a count of failures decides
only after blocks were marked. The superblocks are therefore read between the attempts. If each read fails independently,
nine failures with eight successes of one superblock have a probability of at most 2 in 100,000, at the worst error rate.

The end of the log is the hard case, because zeros are its normal content. Every start now reads that block nine times. A
shorter schedule for it would save 255 ms per start, but would let a 100 ms fault of only that region shorten the log.

## Lost pages stay referenced

The first design replaced a bad page by a durable mark. Version 1 cannot store one, and the mark destroys a page that may be
readable a minute later. Now the reference stays until the slots are restored, and is itself the durable evidence. A write into
a lost slot is an unresolved write whose page cannot be read yet, so a page that returns is accounted for exactly. The price is
that such a slot must refuse a version lower than the layer's highest, which could hide a newer entry.

The blocks that a lost page referenced were at first never freed, on the guess that 512 KiB per page would not matter. In one of 100,000
simulations a small disk lost 34 pages, and stayed full after its volume was deleted. A mark and sweep of the index now follows each loss.

## The chunk table

A B-tree of chunks on the disk would bound memory completely, but adds a third device read to a cold lookup and makes every
comparison of digests read. Chunks therefore stay in memory with their lowest and highest layer, and only the layers between go to pages.

The first pager wrote one page per step and left each layer's index page alone. A cold read through 30 small layers then took
4 device reads. It now takes the entries of small layers along and rewrites the chunk's last pages together, which gives 2.

Checkpoints use the data area only for what exceeds their old share of the log. An ordinary disk never gets there, and the
migration does not change the used space of a full one.

## Found by the tests

The allocator looped for ever in 3 of about 100 crash test seeds. It skips regions that are fuller than the average, and a
region's count included blocks in the last MiB, which it could no longer allocate.

A flipped bit in the empty commit that confirms the log lost the commit before it. Recovery verifies the data of an unconfirmed commit,
and some of its blocks had been freed and discarded since. A discard now waits until two commits follow the last one with data.
