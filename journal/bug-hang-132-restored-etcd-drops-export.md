# HANG-132: a restored etcd ended a continued attachment

- **Found by** an independent test of [restarts without monitors](../docs/internals/resumption.md), run by a model, from reading the code.
- **Symptom.** A gateway restarted while etcd was lost, and served. etcd was then restored from a backup that predated the attachment, and
  the monitors answered before any server reached them. The gateway closed the guest's connection. One that had not restarted kept serving.
- **Cause.** The gateway removed every export, and its checkpoint, that the monitors' listing omitted. A listing is not checked against
  the generation, as a renewal or a watch is.
- **Fix.** It sends a watch for each such export. While the catalog lacks the generation, it serves from the checkpoint and asks again each second.
  A checkpoint now names its cluster, since another cluster's catalog lacks the generation too.
  The monitors had answered a restricted gateway's watch with `not found`, which fenced it; they now report the unknown generation.
- **Rejected.** Repeating the whole restoration until every generation is known: a volume that a recovery has lost would block it for good.
- **Test.** `restore_etcd_under_continued_attachment` in the simulator, with the mutation `r14_trust_volume_listing`.
