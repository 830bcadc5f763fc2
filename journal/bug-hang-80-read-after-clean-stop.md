# HANG-80: a server could crash or spin during a clean stop

- **Found by** the simulator in CI: `random_unlimited_damage`, seed 272. An earlier sighting was put down to a loaded machine,
  because 21 replays passed. That was wrong, and it later failed CI.
- **How it showed.** Of 400 runs of that seed, 88 looped in a hash table and 7 ended with `SIGSEGV`. The sanitized build passed.
- **Cause.** A clean stop destroys the `ReplicaHost` and then waits for the monitors, while the stores go on. A read for a peer's
  repair had no `Lifetime` guard, so it reported a damaged block to the destroyed `DamageRepairer`. The host was in a
  `std::optional`, whose memory stays valid for AddressSanitizer.
- **Fix.** The callback is guarded. Every other callback that a server's services pass to a store was read, and is either guarded or
  uses nothing of the host. The host is on the heap, and CI runs the random variants under the sanitizers too.
- **Test.** The simulator's `stop_during_fetch_of_damaged_blocks`, sanitized: without the guard, 10 of 10 seeds fail.
- **Cost.** None.
