# Addresses that a stale client cannot reuse

In release 0.1.0 a socket's path was a hash of the volume's name. QEMU reconnects without limit, so a guest that
had been fenced, or whose volume had been deleted, wrote into whatever was attached under that name next. A second
gateway with a name in use took the first one's volumes in the same way: a name was taken for an identity.

## Options

| Option | Problem |
|---|---|
| A new random path for each attach | libvirt's XML would change at every attach, and `virsh migrate` needs one path on both hosts. |
| A token that every detach replaces if a connection is open | An idle QEMU reconnects only at its next request, so after a gateway restart it has the address and no connection. |
| A token, replaced whenever a client remains | During a migration the other side's guest needs the token. |
| A token, and a record of each client process | Chosen. `docs/operate/gateway.md` has the rules. |

## Choices within that design

- **Membership ids in place of marks.** The first plan was to mark the remaining records before asking for a
  volume. That needs the token before the request, and a durable step before every attach, even a refused one.
  Saving the id of the membership with the records gives the same answer afterwards, by one comparison.
- **Open and close are requests of their own.** Carrying them in the attach and the detach would save one commit
  each, but a handover between two gateways is also an attach and a detach, and the client library would have had
  to know about sockets. A membership that ends while its export is open counts as a revocation, so every path that
  forgets to report is safe.
- **Stored secrets in place of derived ones.** The gateway proposes random values and the monitor keeps the first.
  The monitor then needs no random source or hash, stays deterministic in the simulator, and can show the address.
- **Silence is measured in the leader's running time.** With its wall clock, a leader that had been paused would
  have found every gateway silent, and granted the first request of a duplicate.

## Wrong guesses

- An export from release 0.1.0 has no record file, which first counted as lost records. Its first detach would then
  have made the gateway refuse every older process. No process can have had the token before it was issued, so the
  monitor now says whether the membership was opened before.
- The fault harness played all guests of a volume from one process, and closed connections abruptly. Under the new
  rules that process is a stale client after its first migration. Each guest now opens its sockets in a process of
  its own, and the former guests keep reconnecting as a check.
