# HANG-100: a second attach succeeded before a restarted gateway had resumed the volume

- **Found by** an independent test of the clients, run by a model.
- **How it showed.** A gateway restarted while the monitor was down, and a plain `volume attach` of an attached volume waited for
  that monitor. It succeeded about half the time, and ended the guest's TCP export or, with another protocol, its disk.
- **Cause.** The gateway checked an attach only against an export that was serving.
- **Fix.** Until its restoration is complete, the gateway resumes the volume or snapshot before an attach that is not forced.
- **Test.** `test_attach_before_the_restoration_changes_no_export`. It needs to win a race, and failed 2 of 3 runs without the fix.
- **Cost.** At most one more commit for such an attach.
