# The servers' CPU time per request

The aim was half of the CPU time per guest I/O in the main job, and no long iteration of a disk's loop. The first was missed by far: a 4 KiB write
became 2 to 10% cheaper, depending on the method, and mixed sizes hardly changed. The larger gains are on disks of a realistic size, which the main job does not have.

## Method

Figures are from a 32-core Intel virtual machine on which builds ran. The cluster is half of the main job's: three servers with two aged disks each, TLS,
an index cache of 2%, and 12 NBD guests at depth 16, on 12 cores. The same program took 8 to 13 µs per replica write from one minute to the next, so
consecutive runs cannot show a change of 3%. Two methods can:

- **Switching.** A temporary switch in shared memory selects a variant at random every 50 ms, under one continuous load. 50 to 70 pairs give ±1%.
- **One program per server.** Under writes the three servers do the same work at the same time. The figure is the median ratio of their CPU times, with `--threads 1`.

Running the servers under callgrind failed: they were so slow that heartbeats and repair were most of the instructions.

## Where the time went

`perf record -e cpu-clock` of the servers, in closed loops:

| | 4 KiB writes | Mixed sizes |
|---|---|---|
| µs per guest I/O; with `--threads 1` | 24.6; 19.8 | 82; 70 |
| Kernel | 31% | 45% |
| Of that, copying into tmpfs and unlocking its pages | 9% | 18% |
| AES-GCM; CRC32C; XXH3 | 4.7; 1.7; 2.5% | 9.5; 3.1; 5.4% |
| Kobalt's code and libc | 59% | 37% |
| Its largest function | 2.4% | 1.1% |

With mixed sizes on 12 cores at 40% of the peak, the servers took 127 µs, of which polling was about a fifth. On the virtual disk, writes took 87 µs,
of which `io_uring_enter` was 16% and the kernel's flush threads 5%.

The store's own I/O is small. Per replica write on tmpfs:

| | Data blocks | Pages read | Pages written | Log blocks | Device writes |
|---|---|---|---|---|---|
| 4 KiB, saturated | 1 | 0.17 | 0.04 | 0.08 | 1.06 |
| Mixed sizes | 7.4 | 0.56 | 0.27 | 0.22 | 1.25 |

## Changes

| Change | Its own gain |
|---|---|
| A layer's unresolved blocks are counted incrementally. Each write had summed the whole overlay. | `Layer::apply_update` fell from 1.6 to 0.15% of the profile at 70% reads. It had 2 to 3% under writes. |
| The nearest free run of a home is found with word operations | `find_bit` fell from 0.6 to 0.3% there, and the new search takes 0.3%. So it gains little at 70% reads; under writes the old one had 1 to 1.8%. |
| A file on tmpfs executes its operations in batches of 128 KiB, as the disk ring does per iteration | 3.4 to 3.8% of the CPU time under 4 KiB writes, and 0.5 to 2.3% (±2) at 70% reads |
| These three, and the inlined hash of a version | 8% under 4 KiB writes; nothing outside the noise with mixed sizes |
| The first request of a group prefetches the others' arguments, and a write prefetches 512 bytes of its data instead of 4,096 | 2.9% (±1) under 4 KiB writes; nothing at 70% reads |
| It also prefetches their index, one level of all requests at a time | Nothing with 300 chunks. With 20,000, submitting a write fell from 2.45 to 1.90 µs. |
| A packed chunk's overlay no longer counts against the chunk table | 7.6 and 8.1 µs per write fell to 5.2 and 5.2 on a disk that is 80% full. With three snapshots, 6.4 to 6.1. |
| The page cache's hash table has shards | See [long iterations](#long-iterations) |

The whole cluster, with disks of 512 MiB, in alternating runs of 1.5 s. The gateway was the same program, so its time shows the machine's drift:

| | Before: thousand IOPS | Servers + gateways, µs | After: thousand IOPS | Servers + gateways, µs |
|---|---|---|---|---|
| 4 KiB, 70% reads | 257; 269; 287 | 18.7 + 14.4; 16.9 + 13.6; 15.5 + 12.4 | 246; 287; 290 | 19.1 + 15.5; 15.8 + 13.4; 15.6 + 12.8 |
| 4 KiB writes | 133; 141; 156 | 38.4 + 21.3; 35.1 + 19.5; 32.0 + 17.8 | 139; 180; 171 | 39.4 + 23.2; 28.7 + 16.3; 32.1 + 18.4 |
| Mixed sizes | 46; 49; 53 | 128 + 64; 120 + 61; 105 + 53 | 46; 55; 57 | 134 + 68; 108 + 56; 107 + 55 |

Relative to the gateways, the servers' time fell by 2 to 6% at 4 KiB, and by 1 to 2% with mixed sizes.
On the virtual disk with encryption, old and new servers side by side differed by less than two servers with the same program did, which was up to 13%.

The packing was a mistake in the accounting. The chunk table may take 64 MiB per TB, and an unpacked chunk's overlay is charged to the index cache
instead. A packed one's was charged to the table, so packing a chunk with a dozen entries *raised* the counted memory. From about 75% full, the table was slightly over its limit,
packed everything, and then unpacked one chunk and packed another for each uniform write. The main job's disks are 60% full, so it never showed:

```sh
disk-store-bench /dev/shm/bench --size 50GiB recovery --chunks 10000 --chunk-blocks 1024 --cache 7MiB --overwrites 700000
```

The heap after the restart grew from 703 to 1,045 bytes per chunk there, because overlays stay unpacked. The index cache alone allows 734.

A `RequestGroup` only carries hints. Sending the requests themselves in one task would also save the tasks' own cost, about 1.5%, but needs a deferred task per
batch, which a lightly loaded server would pay for each request, and an order between batches and exclusive calls.

## Tried without a gain

| Variant | CPU time |
|---|---|
| `-flto -O3 -mpopcnt -mtune=skylake` for the 79 files of the request path | −0.3 and −2.7% under 4 KiB writes; +2.2 and +0.1% with mixed sizes |
| Transparent huge pages for the heap | −2.1%; +0.1% with mixed sizes. It would cost each small server megabytes. |
| An event loop prefetches whatever its next tasks point to | −1.5% (±0.9); nothing at 70% reads |
| No prefetch of a write's data, or one into the second-level cache | Under 0.5% |
| `memcpy` on a mapping of the tmpfs file, in place of its system calls | −11%; −12% at 70% reads. Rejected: no disk gains from it, and an I/O error would be a signal. |

The guess was that the flat profile came from calls that the compiler could not inline, or from TLB misses. The first two rows refute both.

## Long iterations

Each turn of over 1.5 ms was logged, and matched with the `perf` samples of its thread.

| Load | The most CPU time in one turn | Cause |
|---|---|---|
| 4 KiB writes, saturated | Under 0.5 ms. The turns of up to 6 ms had not been running. | |
| Mixed sizes, saturated | 2.6 ms, and over 2 ms four times in 4 s | Several large writes |
| `disk-store-bench`, filling and overwriting 20,000 chunks, with checkpoints | 1.0 ms | A piece of a checkpoint |

So flushes, checkpoints and the allocator cause no spike at these sizes. Discards were not traced. One was found by reading: the page cache had one hash table, which is rehashed whole
when it grows or has collected too many deleted slots. In a small program that replaces
pages one by one, that took up to 1.6 ms with 75,000 pages and 6.1 ms with 380,000, which is the default cache on two disks. It recurred ten times or more in three million
replacements. With a shard per 2 MiB of cache, the longest step took 0.09 ms.

Writes wait while the overlay is full, and with the benchmark's small cache a few writes of 1 MiB fill it. At saturation 2 to 9% of the mixed-size writes waited so. Twice the
margin between the first flush and the limit lowered 3.2% to 0.7%, and flushing large overlays first lowered it further, at up to 15% more page writes. Neither changed the
p99 outside the noise: 3.1 to 4.5 ms before and 3.5 to 4.7 after at 36,000 IOPS on tmpfs, and 285 to 490 ms on the saturated virtual disk, even with ten times the margin. Both were dropped.

## What stands in the way

- With mixed sizes, the kernel, the cipher and the checksums are 63% of the time, and each is a pass that TLS over TCP, the checksums or tmpfs requires. Removing all of
  Kobalt's own code would not halve it.
- At 4 KiB a request passes four times between loops. One thread takes a fifth less time than three, and avoiding that would need shards with their own replication rules.
- The rest is a few hundred functions of under 1% each.
- Four fifths of the page reads of 4 KiB writes only resolve writes, to free a home's spare blocks. The read index has those addresses, but a block that is
  freed while its version still counts in the digest would be a new disk format.
- While a chunk's pages are being loaded, its other requests wait. On the virtual disk with mixed sizes that happened 0.2 to 0.5 times per write. Letting them pass was not built.
- Vectored writes were not built. Only adjacent writes of under 64 KiB are copied together, and all of `memmove` is under 2% of any profile.
