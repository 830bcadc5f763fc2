# DATA-351: after a second founding, a disk that was attached late was formatted

- **Found by** a model, while it fixed [DATA-230](bug-data-230-second-founding-formats-disk.md).
- **Symptom.** A damaged disk of the first cluster was formatted if it appeared after its server had registered with the second.
- **Cause.** Any failed disk outside the registration counted as given up. The label has no founding id.
- **Fix.** A failed disk that may have served is formatted only if this process has seen it leave the registration, or if the monitors list it as removed.
  The server asks with `kListDisks`, as `disk erase` does, so no message changed. `disk add` refuses any other such disk, and `disk list` says why.
- **Rejected.** Sending the removed ids as `Registration.retired_disk_ids`: earlier releases would take them for disks whose keys are destroyed.
- **Cost.** A disk whose removal the monitors have forgotten (an outdated recovery, or more than 256 removals) needs `disk erase --cluster-is-gone`. `disk add` makes one more request.
- **Test.** `test_disk_that_appears_after_a_second_founding_is_kept`.
