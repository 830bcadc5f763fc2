# STATUS-33: the command line of 0.1.0 misreports on a finalized cluster (fixed in part)

- **Found by** an independent test of upgrades, run by a model. No data was lost, and the current command line is correct in each case.
- **Fixed.** `ok-to-stop` approved a stop that ends the commit quorum, because it does not read the reply's `objection`. A finalized
  cluster now sends it the objection as an error.
- **Open.** No fix was tried for these. The released program cannot change, and the replies that it misreads also serve other commands.
  - `volume flatten` reports a flatten that ran out of space as complete, because it does not read `flatten_failure`. The origin's
    deletion is still refused.
  - After renames, a refused `volume attach` can name another volume's address, because it searches by the name at the attach.
  - `accept-loss --confirm-data-loss` fails without a commit quorum, because it does not send the request that overrides it.
- **Tests.** `test_previous_command_line.py`, and the expected failure `test_loss_is_accepted_without_a_commit_quorum`.
