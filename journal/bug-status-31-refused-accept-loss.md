# STATUS-31: a refused `accept-loss` had overridden the commit quorum

- **Found by** an independent test of operations, run by a model.
- **How it showed.** Without a commit quorum, `accept-loss 9999 --confirm-data-loss` refused the partition, but all volumes
  counted as not cleanly detached afterwards, and the trash no longer expired.
- **Cause.** The command overrode the quorum, which is a lossy recovery, before anything validated the partitions.
- **Fix.** A dry run validates named partitions first. If none is named and none is stalled, the error says that the quorum
  was overridden.
- **Cost.** One more query.
- **Test.** `test_invalid_partition_does_not_override_the_commit_quorum`.
