# HANG-235: a server that resumed in a new network namespace took itself for a duplicate

- **Found by** an independent test of replication and the servers, run by a model.
- **Symptom.** Without a commit quorum, a server restarted in a new network namespace with the same address and disks, as a container does. It served for 12 s,
  exited because its id was "in use by the server at" its own address, and advised wiping its disks. Servers that restarted so while the monitors were down all exited when a monitor returned.
- **Cause.** The machine id includes the network namespace, which the monitors compare while the server is live. The resumed server's own heartbeats made it live.
  The takeover mark has the same id, so a disk that had been taken over once would have stopped such a server too.
- **Fix.** A process locks a file beside its view journal, and reports the namespace that the file names. The lock proves that the predecessor has ended.
  A process that does not get the lock, or that finds a copy of the file, reports another id. A restarted container also no longer waits until it is declared down.

| Other option | Why not |
|---|---|
| A resumed server ignores the namespace, or tells the monitors to | A second process with copied disks and the same `runtime_directory` resumes too, and would displace the running one. Monitors of 0.3.0 would not know the flag. |
| The file's inode replaces the namespace | The id would change with the upgrade and with every reboot, and so would the takeover mark. |

- **Cost.** A second process with the same `runtime_directory` waits 2 s for the lock. Linux reuses the number of a namespace that has ended, so a duplicate with another
  `runtime_directory` can have the inherited id by chance. It then counts as a restart, and only the rollback check stops it.
- **Not covered.** A predecessor of release 0.3.0 leaves no such file.
- **Tests.** `test_server_that_resumes_in_a_new_network_namespace_keeps_running`, `NamespaceIdFileTest`.
