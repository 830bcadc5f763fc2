# DATA-99: a TCP client's delayed write reverted its successor on the Unix socket

**Cause.** TCP delivers a close only after the earlier requests. A second TCP connection is refused until then, but one on the Unix socket
was served at once. It needed no network delay: a connection whose budget is used up is not read.

| Option | Verdict |
|---|---|
| Refuse the Unix socket while a TCP connection is open | Breaks the documented use of both. |
| Hold Unix requests until the TCP client answers a probe | A paused or vanished TCP client would stall them all. |
| Hold a TCP write that overlaps a Unix write, until its client has acknowledged a byte from after that write | Chosen. A closed socket answers with a reset. |

Requests on the Unix socket also wait for the TCP writes that they overlap, so a long write of zeros cannot continue behind them.

**Cost.** Only while both kinds of connection are open: three system calls per Unix write, and a round trip for some TCP writes. A TCP write before
`NBD_CMD_DISC` fails, and is logged, if its client has closed without acknowledging anything since an overlapping Unix write. The gateway cannot
tell which was sent first, and only the Unix write was acknowledged.

**Tests.** `test_nbd_disconnect.py`.
