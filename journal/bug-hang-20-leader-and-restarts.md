# HANG-20: a leader that clients could not reach, and restarts longer than `rebuild_delay`

- **Found by:** A review of the project's history, run by a model.
- **The leader:** Only servers counted in the election. Gateways now do too ([hidden faults](hidden-faults.md)). The tests
  are `make_leader_unusable` and `test_leader_that_only_servers_reach_gives_way`.
- **The restarts:** A server that is down for longer than `rebuild_delay` is replaced, which is what the setting means.
  From its second replacement on, it must stay up for one to four delays before it gets partitions again.
  `flap_links_beyond_rebuild_delay` bounds the epochs. `restart_servers_during_rebuild` keeps its delay of at least 3 s.
