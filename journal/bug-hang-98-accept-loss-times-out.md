# HANG-98, STATUS-32: `accept-loss` timed out right after the commit quorum ended

- **Found by** a test of the fix of PROMISE-32 and an independent test of histories, both run by models.
- **How it showed.** Directly after two of three servers went down, `accept-loss --confirm-data-loss` failed after 15 s with
  "no monitor completed the request". If blank servers were waiting to register, it failed after 60 s with "2 servers are starting"
  (STATUS-32). A repetition worked.
- **Cause.** The command overrode the commit quorum only at its start. A server counts in that quorum for 3 s after its last poll,
  which can be after it is known to be down. The override then did nothing, and the change of the rows waited for the quorum.
- **Fix.** The command tries the override again if servers are still starting after 5 s, and after a timeout. It repeats its
  request if the override took effect.
- **Cost.** In these cases the command takes 5 or 15 s longer.
- **Test.** `test_loss_is_accepted_right_after_the_commit_quorum_ends`.
