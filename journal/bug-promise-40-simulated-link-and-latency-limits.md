# PROMISE-40: few simulated runs miss a limit of throughput or latency (open)

- **Found by** the simulator, in 1,000 seeds of each directed scenario at commit da618f9.
- **Cause.** Not investigated, and no fix was tried.
- **Test.** `test_scenario_keeps_its_limit`, an expected failure.

| Scenario | Failed seeds | Example | Symptom |
|---|---|---|---|
| `share_link_with_bulk_guest` | 10 | 7000074 | A third of the link's throughput instead of 80% |
| `share_server_links_with_bulk_guests` | 5 | 7000009 | 73 to 79% of the links, or a quiet guest's p99 of up to 10.7 ms instead of 10 |
| `return_to_epoch_of_servers` | 2 | 7000062 | An operation of up to 104 ms instead of 100 |
