# HANG-255: damage throughout a log delayed its server's start by 255 ms per MiB

- **Found by** a review of the journal's caveats, run by a model.
- **Symptom.** A log of 256 MiB with damage in each MiB takes 65 s to salvage, by calculation, so its server could be replaced with its intact disks.
- **Cause.** A salvage repeated the reads of one MiB at a time, and each series of attempts takes 255 ms.
- **Fix.** Each series covers twice as much as the previous one, up to 64 MiB. Every block still gets all its attempts, and 256 MiB need ten series.
- **Cost.** Up to 64 MiB of memory for each disk that is being salvaged.
- **Test.** `LongLogTest.SalvageTimeGrowsSlowerThanTheDamagedLog`.
