# HANG-237: a volume that was resized while its gateway was down waits for a commit quorum (open)

- **Found by.** An independent test of the gateway and its clients, run by a model.
- **Symptom.** A gateway is killed, its volume is resized, and five of eight servers are killed. The monitor runs. The restarted gateway serves no chunk.
  Without the resize, or with the monitor down too, it serves the chunks that have a quorum.
- **Cause, by reading.** `SharedVolume` refuses to continue from a checkpoint whose size differs from that in the monitor's listing, and a new attach needs a
  commit quorum.
- **Fix.** None has been tried.
- **Test.** `test_volume_that_was_resized_without_its_gateway_serves_without_a_commit_quorum` in `tests/known_bugs/test_resumption_bugs.py`. It is not strict,
  because a monitor that answers late counts as down.
