# HANG-227: a past machine crash makes a later failure stall partitions (open)

- **Found by.** An independent test of replication and the servers, run by a model.
- **Symptom.** Servers were added to a cluster, and later some machines crashed and returned. Health is `ok`. When one server is then killed during a drain, 11
  of 64 reads wait, although two complete replicas run. A second failure in a rebuild acts alike. If the same machines crash again while another server is down,
  22 of 32 reads of a volume wait, although its gateway has run throughout. Status asks for `--confirm-data-loss`. Without the first crash, everything serves.
- **Cause, by reading.** A server keeps listing the empty partitions that it gave away before the first volume existed. After a machine's crash, `Disk` marks
  every listed partition as unverified, and only the recovery of a member clears a mark. These marks therefore stay until the next clean stop. A copy that a
  move later creates inherits its mark and does not vote. While a disk has any mark, its settled revision does not advance, so no holder of a later attachment
  can verify it.
- **Fix.** None has been tried.
- **Test.** `test_holder_keeps_serving_after_the_second_crash_of_a_machine` in `tests/known_bugs/test_machine_restart_bugs.py`. The stalls of a drain and of a
  rebuild have no test.
