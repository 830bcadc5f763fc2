# SEC-38: after an outdated recovery, any one server could set the recovery key

- **Found by** a model that read the journal's caveats.
- **Cause.** The fix of DATA-132 adopted the highest key sequence that any server reported, until the next replacement.
- **Fix.** More than half of the servers, and at least two, must report the same key. Otherwise those servers keep theirs, and the status asks for a replacement.
- **Rejected.** A signature by the monitors: the replacements of 0.3.0 have none, and a rotation ends the keys that could verify it.
- **Not covered.** A leaked server credential that is used to pose as most servers. It can read all volumes anyway.
- **Tests.** `report_forged_recovery_key`; `recover_across_recovery_key_replacement` still shows the adoption.
