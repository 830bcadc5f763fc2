# One device read per cold read

With 2% of the index cached, a 4 KiB read took 1.95 device reads, and a cluster on a disk had half of Vitastor's rate. The budget for a fix was 1.5 GB of
memory per stored TB, which is 6.1 bytes per block. Unless stated, figures are from `disk-store-bench FILE --size 1GiB load --fill-percent 60
--cached-percent 2` on a busy machine, so counts are reliable and times vary by about 20%.

## What fits

| Per block | Bytes | Verdict |
|---|---|---|
| Hash, CRC32C, address and version as differences (the page cache) | 8 to 16, and about 13 when aged | Too large |
| Hash, address and exact version | 8 to 9, by estimate: the versions of an aged page differ in 24 to 32 bits | Too large |
| Hash and address; the page's highest version; the CRC32C recomputed (first prototype) | 5.4 | Unsafe in a quorum, and the client's check is no longer end to end |
| Hash XOR CRC32C, and address; no version (chosen) | 4.7 fresh, about 5.5 aged, by the layout | |

The XOR costs nothing: the server computes both values of what it has read, and one comparison checks both. So it never makes up a checksum for data
that was damaged before it was hashed. On a mismatch it cannot tell which value differs, so it reads again with the page.

An address is a distance from its run's origin, in a width that each page chooses, or else whole. Runs also describe sparse pages and discarded
ranges. Layers are ordered by each page's lowest version; if that does not decide a block, the read uses the pages.

## Replies without versions

The request allows them in a field that release 0.2.0 ignores, so no feature gate is needed. The reply has version 0, which no store accepts.
`spec/omitted_versions.pml` shows that counting such a reply in a quorum is wrong with either bound as its version.

At first the client repeated every such read that overlapped a pending write when the reply arrived. `recover_from_overload` then failed in 5 of 16
seeds with over 5% of repeated work, because many writes start while a read is queued. The reply now carries the chunk's highest version, and a
later write cannot be in it. That left 3 of 64 seeds. Waiting for the remaining writes, instead of reading again, was kept but
did not help those. A trace showed leases of 200 ms that had ended by the server's clock, so a client now asks for versions if under 300 ms remain.

## Results

| Request | Device reads | CPU µs on tmpfs, two runs |
|---|---|---|
| Aged 4 KiB read | 1.95 to 1.00 | 3.9 and 4.7 to 2.3 and 3.0 |
| Aged 1 MiB read | 2.10 to 1.03 | |
| 4 KiB read of a clone; of a volume that is 10% written; under 14 snapshots (512 MiB) | 1.00; 1.07; 1.11 | |
| Aged 4 KiB write | 0.05, unchanged | 5.8 and 4.9 to 5.8 and 5.8 |

Encoding every flushed page anew took 4.6% of the whole benchmark's samples, about 1 µs per write. Patching the changed entries in place cut it to 1.2%.
The rest of the profile is flat: the kernel's copies and page lookups have over a quarter, and no function of the store has over 3%.

## Writes: 0.3 operations per replica was not reached

A write at 2% cached reads only 0.05 pages here. The 1.05 device writes are the data, which goes to its home. Fewer need the blocks of one commit to be
contiguous, so that their addresses are random: 19 bits each on this disk, and 30 on one of 4 TB.

| Bursts of overwrites stay contiguous | Operations per write | Per 4 KiB read | Per aged 1 MiB read | CPU µs per write |
|---|---|---|---|---|
| Only while the page cache has room (kept) | 1.10 | 1.00 | 1.03 | 6.7 |
| Also while the read index is under its limit | 0.90 | 1.00 | 105 | 7.1 |
| Always, under 70% full (`experiments/burst_placement`) | 0.53 | 1.09 | 248 | 7.0 |

Those runs precede the patching in place. A rebuild reads whole aged chunks, so it would pay a hundred times the operations. Homes stay.

On a block device with `write through`, the kernel discards a flush, but io_uring first hands it to a kernel thread. Reading the sysfs attribute before each
flush gives the kernel's own decision at that instant, so there is no interval in which a change of the setting goes unnoticed.
