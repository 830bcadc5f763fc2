# DATA-65: a volume that was created in a wiped etcd read another volume's data (fixed in part)

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** A blank server registered in a wiped etcd before the others, and a volume was created and attached. After
  `cluster recover`, its guest read and wrote the recovered volume with the same id.
- **Cause:** Blank servers are the commit quorum of what looks like a new cluster, whose first volume has id 1. The recovery keeps
  attachments, and a server knows an attachment only by volume id and generation.
- **Fix:** With fewer than three hosts, the first volume gets a random id above 2^40. A recovery from an etcd that shares no disk
  with the archive deletes the ids that only this etcd has, and fences the generations that it issued for the others.
- **Cost:** That also fences a running holder of such a recovered volume.
- **Open:** Blank servers on three hosts cannot be told from a new cluster, and issue ids from 1. A snapshot that was attached from
  them has no generation to fence, and reads the recovered snapshot with the same volume id and layers. By the code, a second loss
  of etcd also removes the record of what to fence. A random first id in every cluster would end both. It was not tried, because
  it makes the placement in every test random.
- **Tests:** `test_volume_of_a_wiped_etcd_reaches_no_recovered_volume`, and the expected failure
  `test_snapshot_of_a_wiped_etcd_reads_no_recovered_snapshot`.
