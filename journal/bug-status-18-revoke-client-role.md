# STATUS-18: `gateway revoke` reported success for a gateway of the role client

**Found by** an independent test of guards and bad input, run by a model.

**Symptom.** The command exited with 0, and the gateway kept all access.

**Cause.** A revocation covers only the role `gateway`, and the monitors did not note a gateway's role.

**Fix.** The leader notes the role of each report. The command revokes as before, and then fails and names the key
rotation. The role of a gateway that has not reported to this leader is unknown.

**Cost.** None.

**Test.** `test_revocation_fails_for_a_gateway_of_the_role_client`.
