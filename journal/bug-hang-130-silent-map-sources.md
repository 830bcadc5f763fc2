# HANG-130: silent servers delayed a gateway's restart without monitors

- **Found by** an independent test of [restarts without monitors](../docs/internals/resumption.md), run by a model, from reading the code.
- **Symptom.** With 20 of 24 servers paused and all replicas running, the first read after four restarts took 23.7, 3.1, 15.4 and 1.1 s.
  With none paused it took 1.1 s each time.
- **Cause.** The successor asked the servers for the map in the order of their ids, and waited 2 s for each. A rack or site has
  consecutive ids, so 333 silent servers would have cost up to 11 minutes.
- **Fix.** It asks in a random order, one server every 100 ms, and keeps the earlier requests open.
  It also asks only while an export waits for the map: before an upgrade was finalized, the requests had never ended.
- **Test.** `restart_gateway_beside_silent_servers` in the simulator.
