# HANG-3: requests could exhaust the memory of a daemon

Found in release 0.1.0 by independent tests of load and of bad input, run by models.

**Servers and gateways** counted only a connection's own requests, and not the replies that they asked for. Both now have one
memory budget. `test_request_memory.py` and `test_misbehaving_clients.py` test that.

**Monitors.** One `RenewLeases` of 32 MiB with 16 million empty attachments took the leader to 2 GiB and deposed it. Requests
had the replies' size limit, and parsing multiplies the size by 60. A request of a client or gateway now has at most 4 MiB of
metadata, checked before it is parsed. The test is `test_oversized_request_of_a_client_is_not_parsed`. Admins, servers and
monitors keep the limit of 32 MiB.

**One check still fails.** The load test that first showed a hot server's growth allows six gateways twice the memory of one.
The server took 176 MiB against 74 MiB, because one peer may hold only a quarter of the budget. Both are inside the stated limit
of 256 MiB, which 1,000 gateways do not exceed, so the budget was not tuned to that ratio.
