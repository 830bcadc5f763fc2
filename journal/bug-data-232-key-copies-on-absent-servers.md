# DATA-232: a key's other copies stayed on servers that were off, or in one rack

- **Found by** an independent test of operations, run by a model.
- **Cause.** A holder was written off only when it was replaced, which a drained server never is. With three holders, nothing looked at racks again.
- **Fix.** A holder that is down for the rebuild delay outside maintenance does not count, in the placement or in the status. A key gets a further copy while
  another site or rack could hold one, up to four of each. Copies are added and not moved, because an erased copy's tombstone would exclude that store for good.
- **Cost.** A key can have more than four copies, all of which its destruction waits for.
- **Tests.** `switch_off_drained_key_holders`, `add_key_copy_in_further_rack`.
