# HANG-76: the leader read beyond its table of servers

- **Found by** the simulator under AddressSanitizer, in one of 262 random schedules. No release had the bug.
- **How it showed.** A read of 4 bytes after the end of a heap block, which could crash the leader.
- **Cause.** A new server got its entry only when its registration was answered. If the same commit changed a grant, the
  push to all servers came first, and so could the replies to other requests of that commit.
- **Fix.** The table grows directly after each commit.
- **Test.** `get_view` checks its index, so every simulated schedule checks it without a sanitizer too.
- **Cost.** None.
