# HANG-53: without a commit quorum, a restarted server does not serve (open)

- **Found by:** An independent test with recorded histories, run by a model.
- **Symptom:** Two of four servers were dead, and a third restarted. Its partitions stalled, although two of their replicas
  ran. Release 0.1.0 served them.
- **Cause:** A registration is a new epoch, and so needs a [commit quorum](../docs/control-plane.md#the-commit-quorum).
- **Why it stays:** A minority of the servers cannot tell a current etcd from a restored one. A registration with a restored
  one would pass a rolled-back disk, and issue an epoch a second time. No way around that was tried.
- **Changed:** Status says that the server has started and not registered, beside the missing quorum.
- **Test:** `test_restarted_server_serves_without_a_commit_quorum`, an expected failure.
