# PROMISE-44: a volume could be limited to 8 NBD connections

- **Found by:** An independent audit of the documentation, run by a model.
- **Symptom:** Six volumes of one gateway accepted 256, 256, 256, 256, 40 and 8 connections. Release 0.1.0 accepted 256 for each.
- **Cause:** The fix of [HANG-3](bug-hang-3-unbounded-memory.md) bounds a gateway's memory. A connection was charged 256 KiB, of which each volume
  had 8 reserved, and all shared 1,024 more.
- **Fix:** Those 256 KiB were the input that one receive call could deliver to a connection that then had to wait. Once a volume's
  connections hold 2 MiB of it, each receives only the rest of its present header or payload, and 4 KiB more. So 256 connections need
  under 4 MiB, and nothing is shared. Reserving 256 KiB for each would have taken 64 MiB per volume.
- **Not counted:** A handshake's option of up to 64 KiB, for 30 s. And a closed connection's remaining input, which moves from the
  socket's buffer to the gateway, because it shows whether `NBD_CMD_DISC` follows the writes.
- **Test:** `test_every_volume_accepts_256_connections`, `NbdServerTest.LimitsTheUnparsedInputOfAllConnections`.
