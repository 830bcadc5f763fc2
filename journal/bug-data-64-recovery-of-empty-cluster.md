# DATA-64: `cluster recover` restored the empty cluster of a blank server

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** A blank server registered in a wiped etcd, and the others marked etcd as stale. After a restart of the monitor,
  only the blank server had sent its archive. The command recovered 0 volumes without a confirmation, and the other servers
  could no longer register.
- **Cause:** Every voter of that archive had reported, and nothing required an archive to explain the stale mark. A confirmation
  also applied at once to a new leader's first offer, or to the first after a failed attempt.
- **Fix:** A recovery needs a confirmation until a server has reported that knows a later state than etcd. The archive of such a
  server also outranks a blank server's before an upgrade is finalized. A confirmation counts only after the leader has collected
  offers for 3 s.
- **Cost:** A confirmed recovery can take 3 s longer. One more confirmation is needed if the only server that knew a later state is gone.
- **Test:** `test_recovery_does_not_restore_the_cluster_of_a_blank_server`.
