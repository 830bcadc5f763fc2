# HANG-235: a server that resumes in a new network namespace takes itself for a duplicate (open)

- **Found by.** An independent test of replication and the servers, run by a model.
- **Symptom.** Without a commit quorum, a server restarts in a new network namespace with the same address and disks, as a container does. It serves for 12 s,
  exits because its id "is in use by the server at" its own address, and advises wiping its disks. Its next process waits for the quorum. Servers that restart
  in this way while the monitors are down all exit when a monitor returns. A server that had first waited for a new leader to declare it down kept running (one
  run).
- **Cause, by reading.** The machine id includes the network namespace, which the monitors compare while the server is live. The resumed server's own heartbeats
  make it live. `Registrar` treats the reply as a refusal, and the server deletes its view journal.
- **Fix.** None has been tried.
- **Test.** `test_server_that_resumes_in_a_new_network_namespace_keeps_running` in `tests/known_bugs/test_network_bugs.py` has the form with a returning
  monitor.
