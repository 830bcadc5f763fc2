# HANG-402: discards take the space of the monitors' archive (open)

- **Found by** an independent test of the fixes for full clusters, run by a model.
- **Symptom.** Scattered discards of clones filled one server's disk to 97.5%. With a second of three servers down, `volume delete` timed out, and status reported no
  commit quorum. With all three up, 11 of 11 deletions succeeded. The programs from before those fixes do the same.
- **Cause, by reading.** No index page fits any more, and `chunk_writer.cc` refuses every write that adds an entry to an exhausted overlay, also the archive's.
- **Fix.** None has been tried. Exempting the archive needs a bound on the entries that it may add, since the overlay's size bounds a checkpoint.
- **Test.** `test_deletion_beyond_the_reserve_needs_only_two_servers`, an expected failure.
