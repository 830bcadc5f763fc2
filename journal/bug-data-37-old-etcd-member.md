# DATA-37: an old etcd member joined the new etcd

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** A monitor machine that was off during "etcd is lost" returned with its old data, became etcd's leader, and
  the members diverged.
- **Cause:** etcd's ids follow from the founding token and the addresses. The token was the cluster id, so a second
  founding had the ids of the first.
- **Fix:** A monitor's invitation carries a random token. The inviting machine keeps it until one of its commands gets a
  leader's reply, which shows that the founding is complete. So the founders agree, even with separate invitations and
  parallel joins, and etcd refuses the old member from the start.
- **Second guard:** `cluster recover` removes the members that have never started, which covers an old invitation that
  was used again. It first waits 12 s for monitors that are down, because it removed the member of one that had just
  joined. A join at the very end of that wait can still lose its member; `recover` then names the monitor.
- **Cost:** `cluster invite monitor` writes to the credential directory. Invitations with a successful command between
  them cannot found one etcd together.
- **Tests:** `test_old_etcd_member_is_refused_before_the_recovery`, `test_recover_spares_a_monitor_that_is_joining` and
  `test_etcd_member_that_missed_a_recovery_is_refused`.
- **The original script** also restarts each of the other two monitors, and expects service throughout. That leaves one
  member of three, so it reports timeouts. Counting the old member is what caused the bug; it must be joined again.
