# CI-22: a process that exited during a test's teardown failed the test

- **Found by** a run of CI, in `test_server_that_resumes_in_a_new_network_namespace_keeps_running`.
- **Symptom.** The teardown raised `server-1 is not running`.
- **Cause.** That test shows HANG-235, in which servers exit by themselves, and it ends at the first exit. `destroy_cluster` listed the running processes, and
  `kill_processes` listed them again and required each to run. Another server exited between the two.
- **Fix.** `destroy_cluster` lists once, and accepts a process that has gone. `check_no_crash` still runs before it.
