# STATUS-39: a gateway's crash left no trace

- **How it showed.** A gateway that restarted within 4 s never counted as down, so neither `log` nor `status` explained its guests' pause.
- **Options.** The leader could infer a crash from an attachment that was not ended cleanly, but that misses a gateway with only
  snapshots, and includes a stop without monitors. A process id in each poll would not tell a crash from a restart.
- **Fix.** A running gateway keeps a mark in its runtime directory. A successor that finds it reports a random crash id until a poll is
  answered, and the leader logs `gateway.crash`. One entry per gateway and minute keeps a crash loop from displacing the log.
- **Test.** `test_crash_of_a_gateway_is_logged_and_a_clean_stop_is_not`.
