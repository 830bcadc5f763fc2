# DATA-236: with `trust_flushes`, a slow or full member was skipped

- **Found by** the simulator, and listed by a reading of the journal's caveats, by a model.
- **Symptom.** A machine restarts, and its disk has lost a flushed write despite the setting. The other holder runs, but its replies time out, or the restarted disk is full.
  The copy voted without the write, which reverted. The docs allowed that only for an unreachable holder.
- **Cause.** With the setting, a machine's restart counted as a crash of the process, after which any member that does not supply its data may be skipped.
- **Fix.** The copy gets the durable mark of an unverified one, and the state `kTrusted`. That skips a member only if it has no open connection, lacks its copy, or has
  the block only as unknown. A full disk stores the versions, as an unverified one does.
- **Cost.** After a machine's crash, a slow member delays the recovery, and a full disk can wait as in HANG-150. A volume whose holder has run since before the crash waits for neither.
- **What remains** is the meaning of the setting: a disk that loses flushed writes, beside a holder that is down, reverts them.
- **Tests.** `await_slow_holder_with_trusted_flushes` with the mutation `r10_trusted_skips`, `PartitionProgressTest`, and `spec/trusted_flushes.pml`. No scenario has the full disk.
