# DATA-300: a repetition returned a current sequence, with which a later volume was deleted

- **Found by** an independent test of the management API, run by a model.
- **Symptom.** The response to a detach was lost, and its volume's name was reused. The repetition had no effect, but returned the present sequence. The caller's `DELETE` with it destroyed the later volume.
- **Cause.** `finish_change` read the sequence after the operation, whatever that had done.
- **Fix.** A repetition returns the sequence at which its request token was recorded. Any destructive request returns its own sequence if its name has been reused since, which also covers a copy that was paused before it read the sequence.
- **Cost.** One more query for a change with a key, and one for a destructive change. After a repeated snapshot of a detached volume the next destructive request can get 412, since completing the snapshot is a later command.
- **Test.** `test_repetition_returns_no_sequence_of_a_later_volume`.
