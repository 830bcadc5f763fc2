# DATA-66: idempotency keys expired after a third of the stated commands

**Found by** an independent test of the operator's tools, run by a model. No release had the bug.

**Symptom.** After 44,000 refused requests with keys, the repetition of a rollback ran again and discarded writes. The
documented limit is 131,072 commands.

**Cause.** The API records the stages of a request as further tokens in the command journal, and each evicted a command.

**Fix.** A stage's token is marked, and leaves the journal with the commands around it. Stages have a limit of their own,
seven per command.

**Cost.** Under API requests alone the journal can hold eight times as many tokens, in the monitors' memory and in
checkpoints.

**Test.** `CommandJournalTest.StagesEvictNoCommand`.
