# STATUS-38: a throttled volume looked fast

**Found by** an independent trial, run by a model. A guest waited 653 ms per read, and `top` and the metrics said 0.85 ms.

**Cause.** One latency served two questions. The cluster's histograms must leave out a rate limit's delay, or one throttled guest would
raise the latency alert. A volume's own figure answers why that guest is slow, and used the same value.

**Fix.** A volume's latency includes the delay, which is also reported apart. The histograms are unchanged. Requests that wait in the
guest or in a socket, beyond the gateway's request memory, are still not seen.

**Test.** `test_limit_delay.py`.
