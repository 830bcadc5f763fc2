# DATA-412: an empty copy voted after a disk had lost a move between disks

- **Found by** an independent test of the fixes of HANG-227 to 229, run by a model.
- **Symptom.** A server moved partitions to its second disk. Its machine crashed together with the monitor and the only other holder of a write, and that disk lost
  its last commits. 27 to 30 of 256 reads returned older blocks, and a gateway's restart made that permanent.
- **Cause.** The source's copy is deleted once the leader has the target's position, which it saves up to 3 s later. After the crash no disk listed the partition, so the
  server listed it again, empty and unverified. The disk's settled revision then verified it for detached volumes, which was new with those fixes. A holder's report did so in 0.3.0 too:
  its positions were those of the source.
- **Fix.** On a server with several disks, a copy that is listed while a log's end is unverified has no settled revision. Neither rule applies to it, and it waits for every member.
- **Not chosen.** Deleting the source only after the position is in etcd needs a new confirmation from the leader, and delays every batch by up to 3 s.
- **Cost.** Such a copy also waits if the lost commit had only listed a new, empty partition.
- **Tests.** `test_copy_of_a_lost_local_move_awaits_the_other_members` and `UnsettledCopyHasNoRevisionAcrossRestarts`. The model has one disk per server, and does not cover this.
