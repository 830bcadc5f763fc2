# DATA-206: a kernel device's repeated write reverted a later one

- **Found by** an independent test of the clients, run by a model.
- **Symptom.** A write of A was unanswered at a crash. After the restart another process read A, wrote B and read B. A second later the block read A.
- **Cause.** The kernel repeats a request only at its next timeout, and the gateway served it as a new one.
- **Fix and cost.** See [the ordering rule](write-order-across-restarts.md). It also covers a write that overtook a partly stalled one *before* the crash.
- **Test.** `test_history_is_linearizable_through_restarts[device]`, and `WriteLogTest`.
