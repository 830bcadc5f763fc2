# HANG-53: without a commit quorum, a restarted server does not serve (fixed in part)

- **Found by:** An independent test with recorded histories, run by a model.
- **Symptom:** Two of four servers were dead, and a third restarted. Its partitions stalled, although two of their replicas
  ran. Release 0.1.0 served them. A disk that returns to a running server waits in the same way.
- **Cause:** A registration is a new epoch, and so needs a [commit quorum](../docs/internals/control-plane.md#the-commit-quorum).
- **Fix, in part:** A commit need only intersect the first commit of any other term, which takes a majority. Half of the voters
  do that. So a leader whose first commit has taken effect accepts half of them, with one witness, while a server registers.
- **Cost:** Other changes that wait or arrive in those 5 s take effect with half of the voters too.
- **Second fix:** A restarted process [continues its incarnation](bug-hang-113-restarts-without-monitors.md) if its disks have lost no commit.
  That had first been rejected, because an acknowledgement of a write that the disk has dropped would still count in its client's quorum.
- **Open:** With fewer than half of the voters, or after a change of the leader, a rebooted server and a returned disk still wait. The other
  servers cannot tell a current etcd from a restored one, which would pass a rolled-back disk and issue an epoch a second time. So does
  a server whose clean stop was recorded, if another change then waits for the quorum and blocks the retraction.
  Status says that the server has started and not registered, beside the missing quorum.
- **Tests:** `test_restarted_servers_serve_with_half_of_the_voters`, `test_restarted_process_serves_without_a_commit_quorum` and the
  simulator's `register_with_half_of_the_voters`. `test_rebooted_server_serves_without_a_commit_quorum` is an expected failure.
