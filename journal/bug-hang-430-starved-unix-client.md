# HANG-430: a busy TCP writer starved the volume's Unix socket

- **Found by** an independent test at peak load, run by a model.
- **Symptom.** A TCP client kept 256 writes in flight on one range. A read of that range on the Unix socket had no reply after 20 s, without any fault.
- **Cause.** A Unix request waits for the TCP writes that it overlaps, because the TCP client's close may be in transit. It tested that anew at each retry, and
  later writes passed it.
- **Fix.** It stops waiting once the TCP client has acknowledged a byte that was transmitted after the request had arrived. The client was then still open, so
  the request is concurrent with all of its writes. The replies of a busy client are such bytes, and one of them serves all requests that had arrived.
- **Rejected.** Holding new TCP writes behind the waiting request: the rest of a closed client's writes must precede it.
- **Test.** `UnixRequestWaitsForTcpWritesOnlyUntilTheirClientIsKnownToBeAlive`.
