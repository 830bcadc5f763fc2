# PROMISE-76: after one detach under a client, later migrations kept changing the address

- **Found by:** An independent test of clients, run by a model.
- **Symptom:** A migration's source is detached under its client. The address changes when the volume returns there, as documented. The next
  migration, to a hypervisor that never had the volume, changes it again, so the guest's XML no longer fits. gateway.md can be read both ways.
- **Cause:** The new address belonged to one session, so the next destination returned to the volume's access token. The revocation of that token was
  never cleared, so each return changed the address again.
- **Fix:** A destination inherits the source's token. When a migration to a new token completes, the revocations of the old one are dropped, and the
  last session's token becomes the access token. A cancelled migration drops none.
- **Rejected:** Replacing the access token at once: the running gateway would take its own session for another one.
- **Cost:** It needs a finalized upgrade, because a leader of 0.3.0 would hand out the old token without its revocations.
- **Test:** `test_migration_keeps_an_address_that_has_changed_before`.
