# HANG-110: a deleted volume's data passed for a lost move

- **Found by:** an independent test of recoveries, run by a model. No release has the bug.
- **Symptom:** Blank servers had stored a volume in the wiped etcd. After `cluster recover`, status named their copies as yet to be merged,
  and rebuilds to those servers waited for `accept-loss`. No data was lost.
- **Cause:** The recovery deletes that volume, but the servers checked their copies for data before the deletion had ended, and cached the result.
- **Fix:** The check waits for the deletions on its disk, once for each volume.
- **Cost:** In a recovered cluster, `accept-loss` waits for those deletions too. A copy whose volumes are deleted after the check still needs
  `accept-loss`.
- **Test:** `test_volume_of_a_wiped_etcd_leaves_no_copy_to_merge`.
