# HANG-99: a clone's discard ran after its attachment was destroyed

- **Found by** an independent test of the clients, run by a model.
- **How it showed.** The gateway crashed when a clone was attached by force during a trim, while its origin lacked a quorum and a
  sibling clone was attached on the same gateway.
- **Cause.** A discard's timer belongs to the callback of its read. The shared origin kept that callback, so the timer fired on freed memory.
- **Fix.** The timer's task is guarded by the discarder's lifetime. No other callback that is passed to an origin owns a timer.
- **Test.** `VolumeTest.DiscardThatWaitsForASharedOriginEndsWithItsVolume`.
