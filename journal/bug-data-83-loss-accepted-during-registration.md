# DATA-83: a loss was accepted while an intact replica was registering

- **Found by** an independent test of the 0.1.0 command line against current monitors, run by a model.
- **How it showed.** All three replicas were down, and `accept-loss` arrived between one's registration request and its commit. The
  partition read as zeros, and the intact copy was deleted.
- **Cause.** Only the current command line waited for starting servers, and only before its dry run. The leader did not check.
- **Fix.** The leader refuses the confirmation with `kConflict` while a server is starting. The current command line then waits again.
- **Cost.** With the 0.1.0 command line, the operator may have to repeat the command. A server that has not asked to register yet
  still counts as down.
- **Test.** `ReconfigurationTest.LossIsNotAcceptedWhileAServerRegisters`.
