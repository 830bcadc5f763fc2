# HANG-237: a volume that was resized while its gateway was down waited for a commit quorum

- **Found by.** An independent test of the gateway and its clients, run by a model.
- **Symptom.** A gateway is killed, its volume is resized, and five of eight servers are killed. The monitor runs. The restarted gateway serves no chunk.
  Without the resize, or with the monitor down too, it serves the chunks that have a quorum.
- **Cause.** `SharedVolume` refused a checkpoint whose size differed from that in the monitor's listing, and a new attach needs a commit quorum.
- **Fix.** It continues the smaller checkpoint. Only requests that reach beyond its size wait, until a renewal has brought the new settings, because a write
  to the added space must not reach the layer of a snapshot that preceded the resize.
- **Rejected.** Exporting the old size: a connection that the previous gateway passed on may already have the new one.
- **Test.** `test_volume_that_was_resized_without_its_gateway_serves_without_a_commit_quorum`.
