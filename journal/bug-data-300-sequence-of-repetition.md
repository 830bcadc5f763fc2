# DATA-300: a repetition returned a current sequence, with which a later volume was deleted

- **Found by** an independent test of the management API, run by a model.
- **Symptom.** The response to a detach was lost, and its volume's name was reused. The repetition had no effect, but returned the present sequence. The caller's `DELETE` with it destroyed the later volume.
- **Cause.** `finish_change` read the sequence after the operation, whatever that had done.
- **Fix.** A repetition returns the sequence at which its request token was recorded. A destructive request returns its own sequence if it is a repetition, or if its name has been reused since, which covers a copy that was paused before it read the sequence.
- **First attempt.** A destructive repetition returned its token's sequence too. A second independent test showed that after a 503 the token is recorded only by the repetition, and so after a later guest's writes, which a rollback then discarded.
- **Cost.** One more query for a change with a key, and one for a destructive change. After a repetition the next destructive request gets 412 unless its caller reads the volume again.
- **Test.** `test_repetition_returns_no_sequence_of_a_later_volume`, `test_overtaken_detach_returns_no_sequence_of_a_later_guest`.
