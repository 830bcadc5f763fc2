# HANG-320: a damaged write on a move's target stalled its chunk for good

- **Found by** an independent test of recorded histories, run by a model.
- **Symptom.** The replicas lose power during a move, one write reaches only the target, and it is damaged there. With all servers up, the chunk waited without end.
  Status advised deleting its snapshots, although three replicas had the acknowledged content.
- **Cause.** An unverified replica's merge from the target failed for the unknown block. The write was not *undecided* either, since no replica had it, so no command ended the wait.
- **Fix.** If every member has answered and no replica has the write, it was never acknowledged, and the merge succeeds without it. The next seal discards it. That does not apply
  to a pinned move, a salvage, or a source with a newer seal.
- **Cost.** None. Until a client seals the chunk, the target still lists the range as `no_good_copy`, like any damaged write of a crashed client.
- **Tests.** `damage_stray_write_on_target` with the mutation `r10_await_target_write`, and `spec/target_write.pml`.
