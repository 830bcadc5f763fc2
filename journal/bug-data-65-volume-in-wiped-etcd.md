# DATA-65: a volume that was created in a wiped etcd read another volume's data

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** A blank server registered in a wiped etcd before the others, and a volume was created and attached. After
  `cluster recover`, its guest read and wrote the recovered volume with the same id.
- **Cause:** Blank servers are the commit quorum of what looks like a new cluster, whose first volume has id 1. The recovery keeps
  attachments, and a server knows an attachment only by volume id and generation.
- **Tried:** A random id only with fewer than three hosts, and fencing by the recovery. With three blank hosts, an attached snapshot,
  which has no generation, still read the recovered snapshot with the same volume id and layers.
- **Fix:** The first volume of a finalized cluster gets a random id between 2^40 and 2^41. A recovery from an etcd that shares no disk
  with the archive deletes the ids that only this etcd has, and fences the generations that it issued for any others.
- **Cost:** Volume ids have 13 digits. Tests keep their placement with `--fixed-volume-ids`, which `kobalt dev` passes at a monitor's
  first start only, and the fault harness always.
- **Tests:** `test_volume_of_a_wiped_etcd_reaches_no_recovered_volume`. `test_concurrent_first_volumes_get_consecutive_ids` covers a
  defect of the first fix, in which each creation of the first commit added a random offset.
