# HANG-2: an overload never ended

- **Found by** an independent stress test, run by a model.
- **How it showed.** With 128 guests at 60 to 80% of the peak, a server's loss, a pause or a burst left the p99 at
  25 s, and the rebuild did not finish.
- **Cause.** Clients answered slowness with more work: repetitions after timeouts and epochs, hedges of every late
  read, and writes that skipped a busy server.
- **Fix.** Probes tell a busy server from a silent one, hedges have a budget, and servers have fair queues.
  [Ending overload in the client](client-overload.md) has the measurements and the remaining duplicate work.
- **Test.** The scenarios `recover_from_overload` and `random_overloads`, and `bench/overload`.
- **Open.** `recover_from_overload` repeats over 5% of the work in 3 seeds of 400, there 5.9 to 7.7%, always after a burst.
  Which seeds fail changes with any change of the messages. Of one such seed's 149 extra reads, 79 followed a data reply that did not decide the read, which points to a replica
  behind in its writes. 36 replaced a loaded server that looked silent, and 34 were hedges. Asking for data from a replica
  that has acknowledged the blocks' last write should remove the first group, and has not been tried.
  The client tracks that only for replicas that a check has found current, so it would add work to every write.
