# DATA-65: a volume that was created in a wiped etcd read another volume's data

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** A blank server registered in a wiped etcd before the others, and a volume was created and attached. After
  `cluster recover`, its guest read and wrote the recovered volume with the same id.
- **Cause:** Blank servers are the commit quorum of what looks like a new cluster, whose first volume has id 1. The recovery keeps
  attachments, and a server knows an attachment only by volume id and generation.
- **Fix:** With fewer than three hosts, the first volume gets a random id above 2^40. A recovery from an etcd that shares no disk
  with the archive deletes the ids that only this etcd has, and fences the generations that it issued for the others.
- **Cost:** That also fences a running holder of such a recovered volume.
- **Open:** Blank servers on three hosts cannot be told from a new cluster, and issue ids from 1. By the code, a snapshot that was
  attached from them, which has no generation, can read the recovered volume of its id, and a second loss of etcd removes the record of what
  to fence. Neither was run. A random first id in every cluster would end both, and make the placement in every test random.
- **Test:** `test_volume_of_a_wiped_etcd_reaches_no_recovered_volume`.
