# STATUS-120: the remedy for a trashed volume's undecided write could not run

- **Found by** an independent test of recorded histories, run by a model.
- **Symptom.** Status printed `kobalt damage accept-loss disk (trashed) --confirm-data-loss`. The shell refuses that, and the command found no such volume.
- **Cause.** The finding's name is a label, and the command looked only among live volumes.
- **Fix.** The command first looks for a waiting range with that label, and status quotes it.
- **Test.** `test_command_in_the_status_accepts_the_loss_of_a_trashed_volume`.
