# DATA-229: `accept-loss` left a block unreadable that a running server had intact

- **Found by** a model's reading of the limits of [DATA-92](bug-data-92-accept-loss-forks-volume.md), and then reproduced.
- **Symptom.** The only survivor had a damaged block. A replaced server had returned with the same version of it, and reads gave `EIO`.
- **Cause.** A superseded copy is not merged, because it may hold writes that were refused. Repair asked only the members.
- **Fix.** While a server reports damage, the leader tells it which running servers retain a copy of its partitions. It takes from them the blocks whose
  version equals that of the damaged one. A version has one content, so this changes no read that could have succeeded, and no replication rule.
- **Rejected.** Repairing during the salvage: the damage is usually found later, by the rebuild or a scrub.
- **Cost.** A read in the second between the discovery and the repair still fails. A slot whose index is lost has no known versions, and is not repaired.
- **Test.** `test_superseded_copy_repairs_only_the_blocks_that_it_has_in_their_version`.
