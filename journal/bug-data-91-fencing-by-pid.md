# DATA-91: fencing relied on the client's pid

**Found by** independent tests, run by models. With the gateway in a pid namespace, a fenced QEMU overwrote a later attachment's
data. A socket that was passed on, as to the kernel, counted as ended when its first process exited. Conversely, a long-lived tool
was refused when its volume returned to a gateway.

**Cause.** After `detach --force`, or the detach of one side of a migration, the socket's path stayed, and the gateway refused
former clients by pid.

**Fix.** The path changes instead. An ended session that may have clients records the boot id of their kernel. The next attach
under that kernel gets a new access token. During a migration the other side still needs the token, so that session gets a token of
its own. A client counts as gone only when its connections and its process have both ended.

**Rejected.** Changing the token at every forced detach would change the address in the procedure for a dead hypervisor, whose
clients died with it.

**Cost.** A guest that returns to such a machine needs the address that the attach prints.

**Found by a review of that fix:**

| Fault | Fix |
|---|---|
| A passed socket that closed before the gateway had seen it outlive its first process looked like a client that exited. | On NBD, the kernel states the sender of each request (`SO_PASSCRED`), and another sender marks the socket as passed. On vhost-user, the gateway checks the process when a guest starts and when it closes the connection itself. A holder that sent nothing is like a client that has never connected. |
| A revocation by release 0.2.0 has no boot id, so the path stayed and only pids protected it. | It counts as one under an unknown kernel, so the next attach there changes the path. A revocation without a socket's client has a reserved boot id, to tell the two apart. |
| After `detach --force` and a reboot the path rightly stayed, but every process older than the runtime directory was refused. | That refusal applies only if a revoked client may run under the present kernel. |

**Found by migrations with crashes.** A QEMU that exited before it had reconnected to a restarted gateway left a connection whose end
nobody had seen. The path then changed on that machine, and the guest could not migrate back. QEMU never passes a socket on, so the
gateway records that from the process's name, and its exit suffices.

**Tests.** `test_access_tokens.py`, and `reconnect_stale_clients` with visible, invisible and passed clients. `export_sessions_test.cc`, and the model `spec/socket_paths.pml`.
