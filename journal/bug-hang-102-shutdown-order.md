# HANG-102: at shutdown, a machine's servers could stop before its guests

- **Found by** a model, which read the units.
- **How it showed.** `systemd-analyze verify` listed no order between `kobalt-server@` and `kobalt-gateway`. If machines that run both shut
  down together, their guests' last writes can lack a quorum. No shutdown was run.
- **Cause.** The order was missing.
- **Fix.** `kobalt-server@.service` is ordered before the gateway, which is ordered before libvirt.
- **Test.** `test_each_unit_stops_before_the_one_that_it_needs`.
- **Cost.** None. systemd counts a server as started once it has forked.
- **Remaining.** systemd orders only one machine's units, so another machine's servers can still stop first.
