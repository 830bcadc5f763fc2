# HANG-79: a simulated request waited over 100 ms with a quorum up

- **Found by** the simulator: `kobalt-simulator --scenario random_snapshots --seed 1445` at commit f7bff37.
- **How it showed.** "operation 37 has waited over 100 ms, although servers [2, 1] are a quorum". The read took 386 ms.
- **Cause.** The read needed a merge, and a firewall had forgotten the idle connection between the two servers. The no-stall
  rule allows 500 ms to replace a dead connection. For a server's connection, the checker counted that time from the first
  bytes after a pause, which here were sent 578 ms before the merge, while no request was pending.
- **Fix.** The checker allows that time for a forgotten connection between two members of the quorum, as it does for the
  client's. The product is unchanged.
- **Test.** That seed passes. `merge_over_forgotten_connection` requires such a read to end within 500 ms, and passes with either checker.
