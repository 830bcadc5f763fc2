# DATA-230: after a second founding, a disk with a damaged owner record was formatted

- **Found by** an independent test of the journal's caveats, run by a model. [DATA-51](bug-data-51-damaged-disk-without-etcd.md) had left this case open.
- **Cause.** Only the record showed that the disk was newer than the monitors' state. With a readable record, a blank disk beside it let the server register, which ended the protection too.
- **Fix.** A server that the monitors have never registered formats nothing and does not register, while one of its failed disks has served or has lost its record.
- **Wrong at first.** Each probe cleared the mark of a lost record until it had salvaged the store again, and a registration in that moment formatted the disk after 12 s.
- **Cost.** A new server whose disk is damaged between its format and its first registration waits for `disk erase --cluster-is-gone`.
- **Left open** was a disk that is attached later: [DATA-351](bug-data-351-late-disk-after-second-founding.md).
- **Test.** `test_disk_without_a_record_is_kept_after_a_second_founding`.
