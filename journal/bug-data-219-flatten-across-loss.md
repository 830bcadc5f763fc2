# DATA-219: a flatten that outlasted an accepted loss zeroed blocks of the clone

- **Found by** an independent test of backups and imports, run by a model.
- **Symptom.** The survivor lacked the flatten's first copies. The flatten continued after `accept-loss` and released the origin, and half of the clone read as zeros.
- **Cause.** `Flattener` never returned to a chunk whose copies were acknowledged.
- **Fix.** A second pass compares the clone's versions with the origin's, and copies what is missing. It is repeated while a row's `forced_epoch` is later than its start.
  The holder needs that map to read the forced row, so it cannot miss the loss. The pass also covers copies that `damage accept-loss` gave up.
- **Rejected.** Fencing the holder, as for an import, would fail a running guest. News of the loss in a lease renewal can arrive after the last copy.
- **Cost.** Two reads of versions per chunk that the origin has.
- **Test.** `test_flatten_copies_again_what_a_loss_has_taken`.
