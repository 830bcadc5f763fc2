# DATA-102: a block without a version counted as absent

- **Found by** the simulator, in 4 of 400 seeds of `random_snapshots`. No release had the bug.
- **Symptom.** A clone of a clone read zeros where its origin had data.
- **Cause.** The [read index](read-index.md) marks an omitted version with the zero version. `BlockTable` uses that for an absent block,
  and the overlay of origins, the flattener and the writer of partial blocks all pass read results through it.
- **Wrong guess.** Replicas that stay current across a move had landed at the same time, and were suspected first. With optional
  versions switched off, the four seeds passed.
- **Fix.** `ReadMachine` gives such blocks the reply's upper bound, so no omitted version leaves it.
- **Tests.** `ReplyWithoutVersionsDecidesOnlyAlone`, and the random schedules.
