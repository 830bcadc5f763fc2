# SEC-39: a revocation that servers lacked, and commands that the audit log lacked

- **Found by** a model's reading of the documented limits.

| Part | Result |
|---|---|
| A cut-off server honours a revoked gateway. | `gateway revoke` exited with 0 while two replicas had not heard of it. It now waits for a round of the servers, and fails if those that lack an ended grant are a quorum of a partition. |
| etcd accepts a retired certificate until it restarts. | `credential retire` said so, but "After a leak" did not. The procedure has the restart now. |
| The audit log lacks `damage accept-loss`, rotations and exports. | They change nothing in the monitors' state, so the command line reports them with a new method. The leader accepts only those actions, and names the author itself. |

- **Limits.** A server that hears from no monitor and no peer still honours the grant. Only a lease on grants would end that, and attached volumes would then stop
  with the monitors. An export's entry is the word of the program that exports: a client credential can read a snapshot without it.
- **Tests.** `test_access_accounting.py`.
  `tests/known_bugs/test_revocation_bugs.py` shows what remains.
