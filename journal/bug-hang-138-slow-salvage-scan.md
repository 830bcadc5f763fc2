# HANG-138: a log with many damaged blocks delayed its server's start by minutes

- **Found by:** The first run of the fault harness with encrypted disks. The bug does not depend on encryption.
- **Symptom:** After bits were flipped in many log blocks of one disk, its server did not register in the remaining 80 s of the run, and
  was replaced with its intact disk. It used no CPU, and logged nothing.
- **Cause:** A start scans a failed disk for salvage. The scan repeated the read of each damaged run of blocks for 255 ms, one after the other.
- **Fix:** A salvage repeats the reads of all invalid blocks in a window of 256 together, so each still gets its eight attempts.
  Damage in every window still cost 255 ms per MiB of log, until [HANG-255](bug-hang-255-damaged-log.md).
- **Wrong guess:** The search for a flipped bit of ciphertext. A salvage does not run it on log blocks.
- **Tests:** `DiskStoreTest.SalvageRepeatsTheReadsOfManyDamagedLogBlocksTogether`.
