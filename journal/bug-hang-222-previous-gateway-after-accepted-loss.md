# HANG-222: gateways of 0.2.0 hung after any `accept-loss`

- **Found by** an independent test of the operator's tools, run by a model.
- **Cause.** A forced row adds a section to the encoded map for good, and the decoder of 0.2.0 refuses trailing bytes.
- **Fix.** Those gateways also lack the fixes of DATA-90, 91 and 99, so they get no map of their own. Finalization refuses, also with `--force`, while a running gateway or `libkobalt` of 0.2.0 holds a volume.
  Afterwards the leader refuses every program of 0.2.0 with the upgrade step. `accept-loss` refuses beside such a holder, which a cluster with the formats of 0.3.0 can still have.
- **First attempt.** It counted only leases. An independent test stopped a guest that read a snapshot, which has none, and attached to an idle gateway after an accepted loss.
  A snapshot's periodic lookup now counts as a holder, and an attach is refused once the map has a forced row.
- **Kept.** The guard that sends no kernel device to a gateway of 0.2.0 stays, because such a cluster serves it until the finalization. Refusing it at the first upgraded leader would stop guests in the middle of an upgrade.
- **Cost.** Hypervisors and command lines of 0.2.0 must be upgraded before the finalization.
- **Test.** `test_unsupported_clients.py`. The original script starts a gateway of 0.2.0 on a finalized cluster, which is now refused. Six tests that did the same now use 0.3.0, or an unfinalized cluster.
