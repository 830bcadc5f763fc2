# The cost per byte

The main job at mixed sizes peaked at about 59,000 IOPS, against a goal of 90,000, with all 32 cores busy. A request averages 36 KiB and three
quarters are writes, so 89 KiB cross the network per request. The changes here gained about a tenth. The goal was not reached.

Unless stated otherwise, the load is 36 NBD guests with 32 MiB each on three gateways and six servers, with TLS on tmpfs, after random
4 KiB writes and 1.5 s of mixed sizes. The 1 MiB loads use four of the guests at depth 8.

## What one pass costs

CPU µs per MiB in steps of 16 KiB, one run on an Intel machine with AVX-512. Hot memory is 128 KiB that is reused, and cold memory is 255 MiB.

| Pass | Hot | Cold source | Cold destination | The same with huge pages |
|---|---|---|---|---|
| `memcpy` | 23 | 115 | 126 | 111 |
| AES-GCM decryption | 77 | 147 | 149 | 119 |
| Decryption into hot memory, then `memcpy` | 94 | 171 | 217 | 175 |
| CRC32C | 24 | 128 | | |
| XXH3 | 24 | 131 | | |
| `pwrite` on tmpfs | 60 | 198 | 301 | 249 |
| `pread` on tmpfs | 48 | 208 | 211 | 190 |

So a pass over cold memory costs 115 to 150 µs whatever it computes, and both checksums together cost less than half of that on hot memory.
What counts is the number of cold passes. Prefetching the next block made the checksum no faster, and prefetching the destination made decryption slower.

## The passes

| Place | A write | A read |
|---|---|---|
| Gateway | Receive from the guest, *copy into the payload*, CRC32C; per replica encrypt, and the kernel's copy into new pages | Receive, decrypt, *copy into the frame*, CRC32C, copy the pieces of a split read together, send to the guest |
| Server | Receive, decrypt, *copy into the frame*, CRC32C, XXH3, device write | Device read, copy scattered blocks into order, CRC32C and XXH3, encrypt, send |

The passes in italics are now gone for most bytes of a large request. Data is written once, and only metadata goes to the log: the servers write 93 KiB per
mixed request, for 81 KiB of replicas. Nothing scans for zeros. Page faults were under one per mixed request.

## Changes

- **Records are decrypted one at a time into their frame.** Before, a whole receive call was decrypted into a pooled buffer unless all of it
  lay within one frame, which was rare. Only the records at a frame's two ends now pass through a buffer on the stack. `handle_more_bytes` keeps
  the batch sizes from which `FrameStream` infers an overload.
- **Records are encrypted directly before their send call,** into the loop's one receive buffer. Before, an iteration first encrypted up to 240 KiB for
  every connection, so the first ones had left the cache. What a full socket refuses is copied to the send queue.
- **The rest of a large NBD payload is received in place.**
- **A scattered block is verified when it is copied,** and a read on tmpfs skips gaps of over two blocks. An aged 1 MiB read transferred 1.43 MB, and now 1.13.

Two alternating runs of 1.5 s (3 s in the open loop) on an idle virtual machine with 32 AMD Zen 3 cores:

| Load | Before: IOPS | Servers + gateways, µs | After: IOPS | Servers + gateways, µs |
|---|---|---|---|---|
| Mixed sizes | 49,700; 50,800 | 282 + 158; 273 + 149 | 53,400; 57,000 | 261 + 141; 249 + 135 |
| 1 MiB reads | 3,330; 3,400 | 1,606 + 1,439; 1,529 + 1,156 | 3,700; 3,870 | 1,460 + 1,451; 1,470 + 1,403 |
| 1 MiB writes | 1,610; 1,610 | 6,120 + 3,512; 5,400 + 3,435 | 1,750; 1,880 | 5,681 + 3,100; 5,636 + 3,306 |
| Mixed sizes at 48,000 IOPS | p99 132; 71 ms | 285 + 157; 282 + 160 | p99 29; 20 ms | 282 + 153; 278 + 155 |

On the Intel machine, under other load, mixed sizes fell from 268 + 150 and 257 + 138 µs to 218 + 125 and 219 + 121. The changes were not timed
one by one. In its profiles at mixed sizes, `memmove` fell from 6.9 to 3.5% of the servers and from 5.1 to 3.6% of the gateways, and the gateways'
encryption with the kernel's copy from 22.3 to 17.7%.

One run of `bench/main_job --rate 42000` on the AMD machine peaked at 63,400 IOPS with 242 + 156 µs. From the kill on, its seconds had a p99 of 8 to 22 ms, and one had 80.

## Tried without a clear gain

The same series on the AMD machine, each on top of the changes:

| Variant | Mixed sizes, IOPS | p99 at 48,000 IOPS, ms | 1 MiB writes, IOPS |
|---|---|---|---|
| None | 53,400; 57,000 | 29; 20 | 1,750; 1,880 |
| Huge pages for the buffers of every process | 52,600; 56,800 | 29; 22 | 1,760; 1,840 |
| Flushes of 112 KiB instead of 240 | 54,700; 57,000 | 17; 17 | 1,770; 1,800 |
| Windows that tolerate 50 ms more delay | 55,100; 57,000 | 19; 20 | 1,990; 1,960 |
| Windows of at least 2 MiB, and pieces of at least 256 KiB | 53,700; 58,900 | 17; 16 | 1,810; 1,840 |
| Pieces of at least 1 MiB | 52,700; 58,000 | 24; 17 | 1,210; 1,180 |

The guess was that the client's windows decide the p99. They do take a busy processor for a full link: a 1 MiB write became three pieces per replica,
and where compilers competed for the cores, the tolerant windows gained 17 to 20% and halved the p99. On the idle machine the differences are within the
spread of two runs, and larger windows would cost quiet guests on a slow link, so nothing was changed. A second lane for small requests was not built.

## What is left

Shares of the CPU time at mixed sizes on the AMD machine:

| | Servers, 261 µs | Gateways, 147 µs |
|---|---|---|
| AES-GCM | 16% | 23% |
| Socket calls | 15% | 42% |
| File I/O on tmpfs | 15% | |
| Checksums | 8% | 5% |
| `memmove` | 3% | 2% |
| Waiting for events, and other kernel code | 10% | 10% |
| Kobalt's own code | about 32% | about 18% |

The first four rows are passes that TLS over TCP and the checksums require. They take 244 µs per request, and the guests 38, so 32 cores would give 113,000 IOPS
if nothing else cost anything. 90,000 IOPS leave 73 µs for the rest, which now takes 164, and in which no function has over 1% of a profile.

- **The cipher.** The profile confirms that libipsec-mb 1.3 uses VAES only together with AVX-512: Zen 3 runs `aes_gcm_enc_128_update_avx_gen4`, at 320 to 450 µs per
  MiB under load. That is 24 to 31% of a process at 1 MiB. A library with 256-bit VAES might halve it. A cipher of our own was not considered worth its risk; [a later round](gateway-bytes.md) wrote one.
- **The kernel's send path.** On the Intel machine, clearing new socket pages takes 9% of a gateway. `MSG_ZEROCOPY` still copies on loopback, so it was not tried; [`splice` was](gateway-bytes.md).
- **tmpfs.** Looking up and unlocking each 4 KiB page takes about 7% of a server. A disk has no such cost.
