# HANG-61: corrupted packets from the monitors fenced a migration's standby

- **Found by** an independent test of the fix of [HANG-55](bug-hang-55-revoked-gateway.md), run by a model. No release had the bug.
- **How it showed.** After 6 s of corrupted packets, every request of the idle side failed with `EIO`, for good.
- **Cause.** 2 s of denials counted as a revocation, and a failed handshake has the same error code.
- **Fix.** The leader answers a revoked gateway's watch with `kFenced`, on an authenticated connection. No other error is final.
- **Test.** `test_corrupted_handshakes_with_the_monitors_do_not_fence_a_standby`.
- **Cost.** None.
