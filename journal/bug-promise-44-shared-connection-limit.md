# PROMISE-44: a volume can be limited to 8 NBD connections (open)

- **Found by:** An independent audit of the documentation, run by a model.
- **Symptom:** Six volumes of one gateway accepted 256, 256, 256, 256, 40 and 8 connections. Release 0.1.0 accepted 256 for each.
- **Cause:** The fix of [HANG-3](bug-hang-3-unbounded-memory.md) bounds a gateway's memory. A connection takes 256 KiB, of which each volume
  has 8 reserved, and all share 1,024 more.
- **Why it stays:** No fix was tried. Reserving 256 connections takes 64 MiB per volume, so a hypervisor's clients could again exhaust its
  memory. QEMU uses one connection per disk.
- **Test:** `test_every_volume_accepts_256_connections`, an expected failure.
