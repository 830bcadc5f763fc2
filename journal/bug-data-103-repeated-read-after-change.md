# DATA-103: a repeated read could see a later deletion or fold

- **Found by** a tester, a model, that read the code of the [read index](read-index.md). No release had the bug.
- **Symptom.** A read of a damaged block returned zeros if its partition was deleted meanwhile, or a later write if its snapshot was.
- **Cause.** A read that fails its check through the read index is repeated with the index pages. The repetition joins the chunk's queue
  again, behind operations that were submitted after the server had admitted the read.
- **Fix.** The repetition compares a fingerprint of its entries with that of the first attempt, and fails with `kConflict` if they differ.
- **Tests.** `SlowReadTest`, which also runs without the damage.
