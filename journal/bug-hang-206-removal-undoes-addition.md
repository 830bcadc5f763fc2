# HANG-206: a pending removal undid `disk add`

- **Found by** one failure of `test_only_an_operator_gives_up_a_holder_whose_disk_was_wiped`.
- **Symptom.** `disk add` of a wiped disk's path, directly after its `disk remove`, was accepted and then timed out. The server registered twice without a disk.
- **Cause,** inferred from that log and the code. A server reports a registered disk that it has not seen at a path without a disk. The removal unlists that path, so
  `disk list` omits it before the new registration has ended the order. The addition listed the path again, and the order then removed it again.
- **Fix.** A process removes one path for an unseen disk. The order could also have removed a second blank disk's path.
- **Test.** The test above reaches this order only by chance.
