# PROMISE-2: the old holder completed writes after a forced attach had returned

- **Found by** the fault harness, whose check was then relaxed, and again by an independent test of
  replication, run by a model.
- **How it showed.** The holder and two replicas were cut off. `attach --force` succeeded, and the old holder
  kept getting writes acknowledged.
- **Cause.** The leader sent the new generation to the servers, but replied after 300 ms whether or not they
  had it.
- **Fix.** A forced attach succeeds only when the servers that have not confirmed the generation are no quorum
  of any chunk of the volume. A server that has stopped cleanly counts as fenced. The attach is repeated for
  up to 60 s and then fails with the servers' ids. If they were known to be down, it has changed nothing. The
  harness's check has no exception any more.
- **Test.** The scenario `force_attach_without_fenced_quorum`.
- **Cost.** While two replicas of one of its chunks are dead, a volume cannot be attached with `--force`.
  `detach --force` and a plain attach still took it from a dead holder, which was [DATA-201](bug-data-201-forced-detach.md).
