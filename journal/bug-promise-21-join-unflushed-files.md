# PROMISE-21: `cluster join` confirmed files that it had not flushed

**Found as a lead** by an independent test of the operator's tools, run by a model, and confirmed with `strace`.

**Symptom.** `init` and `join` renamed `kobalt.toml` and the services' files into place without `fsync`. A power loss
could leave them empty or absent after the operator had deleted the invitation. No power loss was tried.

**Cause.** Only files with secrets were flushed.

**Fix.** `write_durable_file` flushes the file, its directory, and the parents of the directories that it creates.

**Cost.** About six more flushes in a join.

**Test.** `test_join_flushes_each_file_before_it_gets_its_name`.
