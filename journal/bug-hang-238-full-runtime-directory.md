# HANG-238: with a full runtime directory a restarted gateway served nothing, and health was `ok`

- **Found by.** An independent test of the system's limits, run by a model.
- **Symptom.** The tmpfs of `runtime_directory` is full, and a gateway restarts. It logs "cannot resume" and serves no volume until there is space, while
  `status` has no finding and `gateway list` shows it `up`. The gateway also leaks space there: each deleted volume that was detached under a connected client
  leaves a file of 4 KiB until the next reboot.
- **Cause.** Each save of an export's state created a new file, and a failed resumption was only logged. Nothing removed the state that a detach under a
  client leaves for a later session.
- **Fix.** Each state file has a spare one, which is overwritten in place and exchanged with it, so a save needs no new page. A checkpoint that does not fit
  is written again after its predecessor is removed. A gateway that still cannot resume an export reports that, and status has the finding `exports_failing`.
  After its start or a detach, and then at intervals that double up to 5 minutes, a gateway removes the states of deleted volumes.
- **Rejected.** Serving without a saved state: a client that no record names could reach a later attachment. A reserve file: whatever fills the file system
  takes the freed space too.
- **Cost.** 4 KiB more per export. A restricted gateway cannot tell a deleted volume from one that it has lost, so it keeps a state while a client in it runs.
- **Test.** `tests/cluster/test_gateway_restarts.py`.
