# PROMISE-86: a replaced server that was cut off stored outdated writes (narrowed)

- **Found by.** An independent test of replication, run by a model. [PROMISE-3](bug-promise-3-deposed-server.md) has the first analysis.
- **Symptom.** A gateway and a server are cut off until the server is replaced. It stored 12 of 16 writes of the old epoch. None was acknowledged.
- **Wrong guess.** That analysis held that the server must store them, because the cut looks like an outage of the monitors. It does so only if the servers
  cannot reach each other either, and giving up that case costs little.
- **Fix.** After half of `rebuild_delay` without a heartbeat's reply, and at least 2 s, a server compares all its partitions. A peer that answers brings
  its epoch. Until the monitors answer, the server refuses writes and seals for each partition whose other members are all unreachable. It now stores 0 of 16.
- **Safety.** A refusal is retryable and stores nothing, like a lost request, which the models in `spec/` already include.
- **Cost.** One full comparison in each long outage of the monitors. During such an outage, a chunk's writes wait if no two of its replicas reach
  each other, although the gateway reaches them. The I/O path tests one flag.
- **What remains.** A server can be replaced before it knows that it is cut off: by `server remove`, after repeated outages, with a `rebuild_delay` under about 4 s,
  or if it loses its peers later than the monitors, until its next periodic comparison. Closing that needs a lease from the monitors, which would put them in
  the path of every write. Such writes are still never acknowledged.
- **Tests.** `test_write_of_an_outdated_epoch_is_not_stored`, and the scenarios `refuse_writes_on_deposed_server` (mutation `r2_isolated_server_stores_writes`)
  and `write_without_monitors_and_one_replica`.
