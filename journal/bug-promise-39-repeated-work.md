# PROMISE-39: an overload can repeat over 5% of the work (open)

- **Found by** the simulator.
- **How it showed.** At commit da618f9, about 1% of some 900 seeds of `recover_from_overload` repeated 5.3 to 8.1% of the work.
- **Cause.** Most extra reads follow a data reply from a replica that is behind in its writes;
  [HANG-2](bug-hang-2-overload-collapse.md) has the counts.
- **Why it stays.** No fix was tried. It would change which replica every read asks, on which the no-stall rule depends.
- **Test.** `test_overload_repeats_at_most_five_percent_of_the_work`, an expected failure.

The same sweep had these other failures, whose causes were not investigated:

| Scenario | Failed seeds | Example | Symptom |
|---|---|---|---|
| `share_link_with_bulk_guest` | 10 | 7000074 | A third of the link's throughput instead of 80% |
| `share_server_links_with_bulk_guests` | 5 | 7000009 | 73 to 79% of the links, or a quiet guest's p99 of up to 10.7 ms instead of 10 |
| `return_to_epoch_of_servers` | 2 | 7000062 | An operation of up to 104 ms instead of 100 |
| `replace_leader_quietly` | 1 | 7000046 | A wrong server state during a failover |
