# HANG-246: converting a hypervisor to the role `gateway` drops its attached snapshots (open)

- **Found by:** An independent test of the operator's procedures, run by a model.
- **Symptom:** After the documented conversion, the gateway serves its volumes but not its snapshots. `gateway list` still counts them, and health is
  `ok`.
- **Cause, by reading:** Only an admin's permit creates a snapshot's grant, and `monitor/gateways/gateway_authorizer.cc` does not accept the
  attachment record in its place. A volume gets its grant when its holder attaches again.
- **Fix:** None has been tried.
- **Test:** `test_conversion_to_the_gateway_role_keeps_an_attached_snapshot`, an expected failure.
