# PROMISE-18: an orderly disconnect over TCP dropped the writes before it

- **Found by** an independent test of recorded requests, run by a model.
- **How it showed.** Beside a second connection, 26 of 640 unanswered writes before `nbd_shutdown` never ran.
- **Cause.** The gateway took the shutdown of the client's sending side for a close while `NBD_CMD_DISC` was unread.
- **Fix.** Only another connection's request makes it drop a TCP connection's writes, and that request first waits
  until their input has been read. It does not wait for input that is itself held back by the memory limits.
- **Test.** `NbdServerTest.RunsWritesThatPrecedeTheUnreadDisconnectOfATcpClient`.
- **Cost.** Beside a TCP connection, each request of another connection costs one more system call.
