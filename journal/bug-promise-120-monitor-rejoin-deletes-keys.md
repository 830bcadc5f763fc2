# PROMISE-120: the documented rejoin of a monitor deleted the keys of the machine's other roles

- **Found by** an independent test of deployments under systemd, run by a model.
- **Cause.** The manual said to delete `/etc/kobalt`, which also has a server's disk keys, the services, and perhaps the authority and the recovery key.
- **Fix.** It names only etcd's directory. The same test's control showed that the join needs no more. No program changed, so there is no new test.
