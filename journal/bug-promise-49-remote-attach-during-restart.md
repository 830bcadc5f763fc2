# PROMISE-49: `volume attach` on the admin machine was refused because of its own attachment

- **Found by** a model, which followed the remaining case of PROMISE-42.
- **How it showed.** The gateway crashed and restarted during the command, which failed with `in_use`.
- **Cause.** The restarted gateway restores the export, and then receives the command again.
- **Fix.** The gateway accepts an attach whose token is in the export's record. PROMISE-46's fix covers a record that has none yet.
- **Test.** `test_remote_attach_is_not_refused_because_of_its_own_attachment`.
- **Cost.** None.
