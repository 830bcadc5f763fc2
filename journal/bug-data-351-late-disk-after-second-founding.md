# DATA-351: after a second founding, a disk that was attached late was formatted

- **Found by** a model, while it fixed [DATA-230](bug-data-230-second-founding-formats-disk.md).
- **Symptom.** A disk of the first cluster, damaged or intact, was formatted if it appeared after its server had registered with the second.
- **Cause.** Any failed disk outside the registration counted as given up. Neither the label nor the record had a founding id.
- **Fix.** Once the upgrade is finalized, each registration stores the founding id in the disks' records. A failed disk that may have served is formatted only if that id is the cluster's or a later one,
  if this process has formatted it or seen it in a registration, or if the monitors list it as removed. The server asks with `kListDisks`, as `disk erase` does, so no message changed.
  `disk add` refuses any other such disk, and `disk list` says why. The server itself is never refused.
- **Wrong at first.** The first version relied on the list of removed disks alone. A review, by reading, found ordinary disks that it would have refused for good:

  | Disk | Now |
  |---|---|
  | It left its server under release 0.2.0, which recorded no removals. | A cluster with the founding id 0 has no such rule. It cannot be a second founding by a later release. |
  | It served a second cluster that `cluster recover` has discarded, or was added in the changes that a recovery has lost. | Its record has a founding id that is not earlier. |
  | It was labeled for an erasure, which was then interrupted. | Such a label has an even disk id, which no other unencrypted disk has. |
  | It was damaged between its format and its first registration. | The process remembers the disks that it has formatted. |

  That version also counted a refused disk as room for a refill, and reported a removed disk as unknown until the monitors had answered.
- **Rejected.** Sending the removed ids as `Registration.retired_disk_ids`: earlier releases would take them for disks whose keys are destroyed.
- **Cost.** A disk needs `disk erase --cluster-is-gone` if the monitors have no record of its removal, and its own record is lost or from before the upgrade to 0.3.1 was finalized. `disk add` makes one more request.
  After a restart, a failed disk outside the registration is formatted only after the server has registered.
- **Wrong the second time.** To resume an interrupted erasure, a server with encryption erased every unencrypted disk without a record, also a damaged one of the first cluster.
  Only the label survives an erasure until its end, so the label now says that it was made for one. An erasure of that kind which release 0.3.0 began needs `disk erase`.
- **Test.** `test_disk_that_appears_after_a_second_founding_is_kept`, also with `damaged_and_encrypting`.
