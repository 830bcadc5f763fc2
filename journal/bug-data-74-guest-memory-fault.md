# DATA-74: after a SIGBUS in a guest's memory, its writes stored zeros

- **Found by** an independent test of the guest interfaces against their specifications, run by a model. No release had the bug.
- **How it showed.** The file system of a vhost-user guest's memory file was full during one read. From then on the guest's
  writes stored zeros and its reads delivered nothing, all with success. That guest was a scripted driver; with Linux the disk hung, or
  QEMU itself got SIGBUS.
- **Cause.** The handler of SIGBUS replaced the whole region with private zeros, and did not tell the session. With the rings in
  another region, requests went on.
- **Fix.** The handler sets a flag, which is checked after each access. From then on the session starts no request and publishes
  no completion, so the used ring is as after a crash. The gateway closes the connection, and the next one repeats the pending
  requests. It closes only after a second without control messages, and not while the device is stopped, because QEMU 7.2
  mishandles a disconnect at other times. Failing the request instead would turn a passing shortage into an I/O error.
- **Test.** `MemoryFaultTest`. With QEMU, the original script passes, also with the file system full for 12 s, and with ten pauses
  of the guest while it is full.
- **Cost.** A front end that does not reconnect loses its disk at such a fault.
