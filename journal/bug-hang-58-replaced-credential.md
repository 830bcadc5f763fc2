# HANG-58: a gateway kept using its replaced credential

**Found by** an independent test of guards and bad input, run by a model.

**Symptom.** After `credential install` and `gateway revoke --except NEW`, the guests of a running gateway got `EIO`,
and every attach failed.

**Cause.** A reload closed only the connections of a retired key version. Peers know a connection by the credential id
in its handshake.

**Fix.** A gateway that loads a credential with another id closes all its connections, and opens them again.

**Cost.** One reconnection for each installation.

**Test.** `test_running_gateway_changes_to_its_installed_credential`.
