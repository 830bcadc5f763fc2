# STATUS-37: `accept-loss` reported a finished merge as failed

- **Found by:** CI, in one run of `test_accept_loss_retains_a_lost_move_on_stopped_servers`. It did not repeat in 32 further runs.
- **Symptom:** Every replica had logged the end of its merge, but the command said that the partition had no quorum or unmerged copies.
- **Probable cause:** By the code, the leader stops counting a merge when it drafts its end, and lists unmerged copies from the committed state.
  The command took one dry run as final.
- **Fix:** It repeats a failed check for 5 s, so a real failure is reported that much later.
- **Test:** None forces this race.
