# HANG-246: converting a hypervisor to the role `gateway` dropped its attached snapshots

- **Found by:** An independent test of the operator's procedures, run by a model.
- **Symptom:** After the documented conversion, the gateway serves its volumes but not its snapshots. `gateway list` still counts them, and health is
  `ok`.
- **Cause:** Only an admin's permit created a snapshot's grant, and a gateway of the role `client` needs none.
- **Fix:** When a restricted gateway lists its attachment records, which precedes every resumption, the leader grants the snapshots in them. The end of
  a grant now erases its records, so that a gateway cannot keep a snapshot by leaving its record.
- **Test:** `test_conversion_to_the_gateway_role_keeps_an_attached_snapshot`.
