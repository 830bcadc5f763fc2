# HANG-117: pausing a rate-limited vhost-user guest blocked QEMU

- **Found by** an independent test of release 0.2.0's guests, run by a model.
- **How it showed.** A guest wrote 64 MiB to a volume with a limit of 2 MiB/s. The QMP command `stop` took 29 s.
- **Cause.** A queue stops when the requests that the gateway has taken from it are complete, and those waited for the limit.
- **Fix.** During a stop they pass the limit, and are charged to it. The volume's queues then take no new request until the limit has
  made up for them. So a guest cannot exceed its limit on average by resetting its device, and a second pause has nothing to wait for.
- **Not chosen.** Leaving requests in the ring whenever the limit is reached would hide their delay from the volume's latency. Stopping
  with pending requests, and repeating them at the next start, would let a repeated write revert one of another queue.
- **Cost.** A request that waits in the ring after such a stop has that wait missing from its reported latency.
- **Test.** `test_pause_of_a_vhost_user_guest_does_not_wait_for_its_rate_limit`, `RateLimitTest.ExemptWorkStartsAtOnceAndDelaysLaterWork`.
