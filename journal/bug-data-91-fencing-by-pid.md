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

**Remainder.** A socket that is passed on and closed again before the gateway has seen its first process exit, which it checks at
intervals of 10 ms to 5 s, looks like a client that exited. Its holder is then like a client that has never connected.

**Tests.** `test_access_tokens.py`, and `reconnect_stale_clients` with visible, invisible and passed clients. There is no Promela model yet.
