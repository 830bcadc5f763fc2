# DATA-203: a client behind a proxy, or a late one, reached the next attachment

- **Found by** a review of the documented limits, and reproduced by an independent test, both run by models.
- **Symptom.** A proxy's process for one connection ended. After a detach and an attach the address was the same, and the proxy's client overwrote the new client's block.
- **Cause.** The exit of the connecting process counted as the end of its client.
- **Fix.** A connection has provably ended only with `NBD_CMD_DISC`, which a byte relay such as socat passes on from its client, or with the exit of `qemu-system`, `qemu-kvm`, `qemu-img`
  or `qemu-io`. After any other end, the detach changes the address.
- **Cost.** It also changes after another program has exited without disconnecting, or has lost a connection in a gateway's crash.
- **Test.** `test_exit_without_a_disconnect_changes_the_address`. `test_address_is_stable_while_no_stale_client_has_it` now uses `qemu-io`.

**First attempt.** An independent test, run by a model, found two errors in it. `test_client_programs.py` covers both.

- It claimed that every proxy only relays `NBD_CMD_DISC`. `qemu-nbd` sends its own when it stops, while its client still runs. A connection of `qemu-nbd`,
  `qemu-storage-daemon` or `nbdkit` now always changes the address at the detach. The gateway cannot recognize another such program, or one that
  connects over TCP or from another pid namespace: its disconnect keeps the address, and only `attach --force` revokes it.
- It applied the rule to vhost-user, which has no explicit disconnect and no proxy, so a QEMU named `kvm` lost its address at every clean exit.
  The rule now applies only to NBD, and QEMU is also recognized as `kvm` and by its executable.

## What cannot be fixed: a client that has never connected

Take two runs with the commands attach, detach, attach, after which a client connects for the first time. In one, the client got the address from the first
attach and is stale. In the other, it is a guest that starts from its stored definition, which the stable address exists for. The gateway and the monitors see the same
events in both, and the process may start after the second attach in both. So whatever serves the second client serves the first.

Only an address that changes at every attach separates them, which would break every stored definition. Changing it only after an attachment without connections fails
twice: another client's clean connection hides the late one, and a guest that is defined but not started loses its address. Whoever has
handed an address out can revoke it with `volume attach --force`. `tests/known_bugs/test_address_bugs.py` shows the case.
