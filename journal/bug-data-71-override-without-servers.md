# DATA-71: a failed `accept-loss` made a restored etcd current

- **Found by:** An independent test of earlier fixes, run by a model.
- **Symptom:** With a restored etcd and all servers down, `accept-loss --confirm-data-loss` failed, but the volumes that the backup
  lacked were gone after the servers returned.
- **Cause:** The command first overrides the commit quorum, which it did although no server could show that etcd was stale.
- **Fix:** The override is refused until a server is up or tries to register.
- **Limit:** If only servers run that lack the later changes, the confirmed override still discards those.
- **Test:** `test_restored_etcd_is_refused_although_the_servers_start_last`.
