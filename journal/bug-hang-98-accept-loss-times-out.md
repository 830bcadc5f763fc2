# HANG-98: `accept-loss` timed out right after the commit quorum ended

- **Found by** a test of the fix of PROMISE-32, run by a model.
- **How it showed.** Directly after two of three servers went down, `accept-loss --confirm-data-loss` failed after 15 s with
  "no monitor completed the request". A repetition worked.
- **Cause.** The command overrode the commit quorum only at its start. A server counts in that quorum for 3 s after its last poll,
  which can be after it is known to be down. The override then did nothing, and the change of the rows waited for the quorum.
- **Fix.** After a timeout the command tries the override again, and repeats its request if the override took effect.
- **Cost.** In this case the command takes 15 s longer.
- **Test.** `test_loss_is_accepted_right_after_the_commit_quorum_ends`.
