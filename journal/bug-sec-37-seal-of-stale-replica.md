# SEC-37: a restricted gateway could change a snapshot with a seal

- **Found by** a reading of the journal's caveats, by a model. The simulator reproduces it.
- **Symptom.** A holder seals one replica that has missed a snapshot's block. Repair spreads the seal, and the block disappears from the snapshot and its clones.
- **Cause.** A seal outranks every layer, and only the client checked that a quorum had the sealed content.
- **Fix.** If the caller has the role `gateway` and the volume has a layer that it may not write, the replica fetches the other members' versions. It seals only if a quorum of
  voting copies has exactly its own blocks. Such a quorum includes one that has every block of a ready snapshot. The role `client` may change any volume anyway.
- **Rejected.** Accepting a peer that already has the seal: the gateway could send the same version with another digest. Comparing digests: a peer's changes with its seal.
- **Cost.** Such a seal takes one more round trip between the servers, for each chunk. A peer of an earlier release does not say whether it votes.
- **Tests.** `seal_stale_replica_under_snapshot` with the mutation `r6_trust_restricted_seal`, and `spec/seal_verification.pml`.
