# Aged disks with a cold index

In production nearly every lookup misses the index cache, and every volume has been overwritten at random. There a 4 KiB write of
release 0.1.0 waited for a page read, and a 1 MiB read took 244 device operations.

Two layouts were built. *Homes* keep each block near its position in a 1 MiB extent. *Contiguous commits* write everything that a commit
holds in one run (`experiments/storage_layout/contiguous_commits.patch`). Both acknowledge a write without its page.

The figures are device reads plus writes per request, as homes / contiguous commits. Each is one run on ext4 of
`disk-store-bench FILE --size 1GiB load --cached-percent 2 --requests 100000`, with the options in [the earlier figures](earlier-figures.md#the-storage-engine-before-the-read-index).

| Disk | Aged 4 KiB write | The same, Zipf | Aged 1 MiB read | Mixed-size write | 1 MiB read after those | 1 MiB write after those |
|---|---|---|---|---|---|---|
| 50% full | 1.18 / 0.43 | 1.13 / 0.41 | 2.2 / 245 | 2.0 / 1.4 | 15 / 57 | 3.6 / 9.7 |
| 70% full | 1.18 / 0.79 | 1.13 / 0.73 | 2.2 / 242 | 2.2 / 2.0 | 18 / 76 | 9.5 / 21 |
| 90% full | 1.18 / 1.51 | 1.12 / 1.32 | 2.2 / 240 | 3.7 / 5.7 | 62 / 156 | 45 / 98 |
| 70%, filled as a clone is | 1.19 / 0.79 | 1.11 / 0.73 | 41 / 252 | 2.3 / 2.1 | 27 / 75 | 11 / 21 |
| 70%, volume 10% written | 1.19 / 0.84 | 1.05 / 0.71 | 16 / 25 | 1.9 / 1.8 | 11 / 16 | |

Under 14 snapshots, a first write to a layer takes 0.20 in both, and a 1 MiB read 21 / 35. A 4 KiB read takes 1.95 to 1.98 everywhere. Both
layouts use the same space, because a home reserves nothing: 100.8% of the data, 100.9% with the snapshots, and 101.2% for the sparse volume.

Contiguous commits win small writes while long free runs exist, by 0.75 operations at 50% and 0.4 at 70%, and lose them at 90%. Homes win a 1 MiB
read by 240, so at 70% they pay once there is one such read per 600 writes. Rebuilds, scrubs, backups and exports all read that way. Homes were chosen.

Release 0.1.0 placed blocks near their neighbours from 70% full on, but needed the index page to find them, and had no spare
blocks, so some always went elsewhere (10 reads per MiB). A home takes 4 bytes of memory per MiB, and needs no page.

With the whole index cached, homes alone raised a 4 KiB write from 0.30 device writes to 1.02, and its CPU time on tmpfs from 3.6 to
6.6 µs. No page read is saved there to pay for that. So while the cache has room, bursts of overwrites stay contiguous as before, and the
compactor brings them home later. That covers small disks and small working sets only; a production disk's cache is always full.

## Tried and dropped

| Change | Result |
|---|---|
| Send a block that was written within the last 1,024 writes to the overflow extent | Zipf 1.13 to 1.01, but uniform 1.19 to 1.25, and the 1 MiB read 2.0 to 3.3 |
| Rewrite all eight pages of a layer when four have changed, so that they stay adjacent | No fewer operations (1.25), and 6.9 KiB written in place of 6.3 |

The flusher used to start 32 flushes whenever the overlay crossed its threshold, so most chunks were flushed with few entries.
Counting the entries of running flushes as gone cut the page reads per write from 0.16 to 0.13.

## Not reached

A volume that is filled by small random writes gets its homes only when a chunk is half full. The compactor had not caught up
when the clone's run ended, hence its 41 operations.

From 91% full on, writes are resolved first, because an overwrite must not count as new space. Mixed sizes then find no free extent
either, and a 1 MiB read takes 83 operations.

[store-cpu.md](store-cpu.md) covers CPU time, the cache and cold reads.
