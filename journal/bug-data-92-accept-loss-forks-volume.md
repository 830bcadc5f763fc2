# DATA-92: `accept-loss` forked a live volume

- **Symptom:** Two replicas and the gateway were cut off during the command, and acknowledged writes afterwards. On their return the
  same connection read older data, and the copies with those writes were deleted.
- **Cause:** The command took silence for death. It fenced nobody, and chose the copies to merge by momentary liveness.
- **Fix:** Rule R13. The row has a state in the map that serves no client, and a `SalvageRecord` lists the remaining rounds.
- **Options:**
  - Fencing only silent holders misses one that renews its lease but returns to the old epoch (R2). So holders confirm a lowest epoch.
  - Fencing every holder would stop guests that never used the lost copies.
  - The recovery of R10 cannot be the merge, because it skips a member after a second. `SalvageMerge` follows it and skips nobody.
  - Servers could store when each copy was last complete. The monitors store it per retained copy instead, which needs no disk format.
- **Cost:** A partition waits for all rounds. A blank disk counts as unreadable, so its refill waits for `damage delete-abandoned`.
- **Limits:** Nothing stops the cut-off side from acknowledging writes, short of a lease per write; they stay in the abandoned copies.
  A superseded copy is not used to repair a survivor's damaged block, which then fails to read; it can be exported.
- **Tests:** `test_abandoned_copies.py`, the scenarios `give_up_live_majority` and `random_accepted_losses`, and `spec/loss_acceptance.pml`.
