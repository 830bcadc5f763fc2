# `token revoke` on an erased etcd said that the token did not exist

**Found by** an independent test of backup, recovery and deployment, run by a model.

**Symptom.** `token revoke` said that a token did not exist, and the token was back after `recover`. `token list`
printed an empty list.

**Cause.** The command took an empty list of tokens as proof, although the monitors did not know the catalog.

**Fix.** Before it reports a missing token or an empty list, it makes a catalog query, which fails with the reason in that state.

**Cost.** One query, only in those cases.

**Test.** `test_join_replaces_dead_monitors_and_keeps_the_catalog` in `tests/cluster/test_deployment.py` checks an etcd
without a catalog.
