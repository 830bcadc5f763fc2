# HANG-234: with the maximum `partition_count`, a rebuild saturates the leader (open)

- **Found by.** An independent test of the system's limits, run by a model.
- **Symptom.** One of four empty servers with 1,048,576 partitions is killed. After 120 s no partition has been rebuilt, and `status` gets no reply in 15 s. In
  a longer run the leader declared all live servers down, and was deposed. With the default of 65,536 partitions, the cluster is healthy after 11 s.
- **Cause, by reading.** All moves begin before the first one commits, at 1,024 rows per server and epoch, and each epoch takes a pass over all rows and
  reports. The work grows with the square of the partitions per server. `perf` shows the leader in `survey_partitions` and `ServerTracker::get_copy_state`.
- **Fix.** None has been tried.
- **Test.** `test_empty_server_is_replaced_with_the_maximum_partition_count` in `tests/known_bugs/test_move_bugs.py`. Only `.ci/run full` runs it. It is not
  strict, because the result depends on the machine's speed.
