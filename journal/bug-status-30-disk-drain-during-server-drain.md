# STATUS-30: a disk's drain took the space that a server's drain needed

- **Found by** an independent test of operations, run by a model.
- **How it showed.** Of four servers, one was drained, and then at once another's disk. Both commands succeeded, and neither drain ended.
- **Cause.** With three remaining hosts, `DiskPolicy::validate_drain` compared the host's remaining capacity with its present usage.
- **Fix.** It counts at least a whole copy, a third of the cluster's usage. With more hosts it still checks only the total.
- **Cost.** Moving partitions count twice, so a drain that barely fits may be refused until they have moved.
- **Test.** `test_disk_drain_is_refused_if_a_server_drain_needs_its_space`.
