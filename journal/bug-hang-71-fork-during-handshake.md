# HANG-71: a forked child deadlocked in its own client

- **Found by** an independent test of the guest interfaces and the library, run by a model.
- **How it showed.** With TLS, a single-threaded program forked while its client was connecting. The child's new client hung.
- **Cause.** Handshakes run on background threads, also between the program's calls. The child inherited the locks that
  they held, such as that of OpenSSL's random generator.
- **Fix.** `fork` waits for the background work that uses OpenSSL: handshakes and the reload of credentials. It does not wait
  for the lookup of a host name, which can take many seconds.
- **Test.** `ForkGuardTest.ChildInheritsNoUnfinishedWork`.
- **Cost.** A `fork` can wait for a batch of up to 16 handshake steps, or for the credential's files.
