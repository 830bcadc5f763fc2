# PROMISE-76: after one detach under a client, later migrations keep changing the address (open)

- **Found by:** An independent test of clients, run by a model.
- **Symptom:** A migration's source is detached under its client. The address changes when the volume returns there, as documented. The next
  migration, to a hypervisor that never had the volume, changes it again, so the guest's XML no longer fits. gateway.md can be read both ways.
- **Cause, by reading:** The new address in `monitor/catalog/export_sessions.cc` belongs to one session, and the revocation of the old one is never
  cleared.
- **Fix:** None has been tried.
- **Test:** `test_migration_keeps_an_address_that_has_changed_before`, an expected failure.
