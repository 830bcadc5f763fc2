# DATA-330: a dead TCP client's delayed write changed a block that its successor had read

- **Found by** an independent test of recorded histories, run by a model.
- **Symptom.** A TCP client was killed while its link was down. A client on the Unix socket read its blocks. When the link returned, 15 of 64 changed.
- **Cause.** Only writes on the Unix socket made a TCP write wait for proof that its client is alive.
- **Fix.** Reads do too. A write before `NBD_CMD_DISC` that follows only a read still takes effect: that is promised, it reverts nothing, and the read may have preceded the close.
- **Cost.** One round trip for a TCP write of a range that was just read on the Unix socket, and three system calls for each such read while a TCP client is connected.
- **Test.** `DelayedWriteOfADeadTcpClientDoesNotFollowAUnixRead`.

**First attempt.** 1,024 requests became one entry for the whole volume, so beside a busy Unix client every TCP write needed a probe byte. A reply has six.
An independent test, run by a model, sent eight writes to a chunk without a quorum, and the connection then parsed nothing more. Older entries are now widened
only to their chunks, and to the volume after 65,536 chunks (`TcpWriteNeedsNoProbeAfterUnixRequestsToOtherChunks`). The connection still waits if seven
TCP writes without a reply between them each follow a new Unix request to their own chunk, or each follow requests to 65,536 other chunks.
