# SEC-4: a hypervisor's `client` credential opens every volume

**Found by** an independent audit of release 0.1.0, run by a model, which read the security model.

**How it shows.** Any machine with a `client` credential can attach any volume, and the holder of a role's key can pose as
a lower role. In 0.1.0, HTTP beyond loopback had no authentication.

**Cause.** It is the stated trust model: keys belong to roles, not to machines or volumes. No promise is broken.

**State.** Not changed for the `client` role, and listed among the README's limits. A hypervisor that joins with the role
`gateway` reaches only its own volumes, and a status page beyond loopback needs a token. `test_restricted_gateways.py` and
`test_tokens.py` check those two.
