# HANG-9: I/O waited for seconds although a quorum was up

- **Found by** an independent audit, a check of the promises and a test of other block stores' reported failures,
  all run by models.
- **How it showed.** Requests waited 3 to 15 s after two restarts, after a gateway's crash with a server paused,
  after a gateway's restart that followed a failover, and with dropped connections or corrupted packets.
- **Cause.** Requests waited for timeouts, backoffs and leases that outlasted the fault.
- **Fix.** The [client's core](client-core.md) follows the [no-stall rule](stall-rule.md), and
  [replaces dead connections](connection-replacement.md). A restarted member of the only quorum still takes up to
  3 s to vote; the sequence of two restarts took 2.6 s.
  A gateway that restarted without a commit quorum refused connections, because opening an export is a commit. It now
  listens provisionally from its saved state. Requests still wait for that quorum: an attachment needs a new generation,
  and one that the servers have not stored could be issued twice.
- **The first reproduction** of the restart after a failover reused its address after `attach --force`, which now changes
  the [access token](../docs/operate/gateway.md#access-tokens). With the new address it passes: the first write took under 10 ms.
  No test of the project times that write.
- **Test.** `test_gateway_accepts_connections_after_a_restart_without_a_commit_quorum`, the simulator's stall checker, `test_connections_that_a_firewall_forgets_are_replaced`,
  `test_corrupted_connections_are_replaced_while_another_server_is_dead`, and `bench/failures 'stall/*'`.
