# HANG-460: a flatten starved behind sub-block writes

- **Found by** an independent test under peak load, run by a model.
- **Symptom.** While a guest kept 512-byte writes in flight in one chunk, `volume flatten` did not end. It returned 0.1 s after the guest
  was paused.
- **Cause.** `BlockWriter::write_if_absent` waited for an instant without any block lock in its range, and new locks passed it. The
  flatten's verification asks for a whole chunk. 0.3.0 had the same fault, for pieces of 256 KiB.
- **Fix.** The operation is split at the locks that it meets, as large writes already were. The free parts are locked at once. Each other
  part waits for exactly one lock, which hands over to its waiters in order after at most one more write.
- **Rejected.** Reserving the whole range until its locks have drained is fair too. But a read-modify-write can wait for an absent server,
  and the reservation would then stall the guest's writes to the 1,023 other blocks.
- **Cost.** Up to two more reads of versions per locked block, for the flatten only.
- **Test.** `CloneTest.FlattenDoesNotStarveBehindSectorWrites`. The flatten in the tester's script, which ran for over 40 s, took 2.3 s.
