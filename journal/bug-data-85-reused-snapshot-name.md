# DATA-85: a snapshot's reader on a gateway of 0.1.0 still reached another volume

- **Found by** an independent test of the fixes for renames, run by a model.
- **How it showed.** As in [DATA-82](bug-data-82-rename-and-previous-snapshot.md), if the gateway restarted without an upgrade, or if an attach of
  the name arrived before the upgraded gateway had resumed its snapshots.
- **Cause.** Only that resumption checked whether the name had been reused.
- **Fix.** Such an attach makes the same check. The monitors also refuse a gateway of 0.1.0 every snapshot of a volume that has been renamed or has a
  reused name.
- **Cost.** That includes new attaches, and `libkobalt` of 0.1.0, which send the same request. The command line of 0.1.0 is exempt.
- **Limit.** After `attach --force` or a detach of a renamed volume, a client that keeps running can reach the volume that has taken its name. That is
  [DATA-2](bug-data-2-stale-client.md), which a gateway has for as long as it runs 0.1.0.
- **Test.** `test_snapshot_of_previous_gateway_is_not_resumed_under_a_reused_name`.
