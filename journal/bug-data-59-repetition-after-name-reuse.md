# DATA-59: a repeated API request returned another volume's address

**Found by** an independent test of the operator's tools, run by a model. No release had the bug.

**Symptom.** A keyed attach, rename or resize was repeated after its volume's name had been reused. It returned 200 with
the later volume and its address, on which a control panel would start the wrong guest.

**Cause.** The repetition resolved the name again. The command journal recorded only that the request had run.

**Fix.** An attach, detach, rename, resize, limit or restore with a key first records the id of its volume, and a
repetition compares it. A completed attach also records its attachment, so a later one on the same gateway gives 409.

**Limit.** If no copy of an attach has completed, and another caller then attaches the same volume to the same gateway, a
repetition takes that attachment for its own.

**Cost.** Up to two more commits and two more queries for such a request.

**Tests.** `test_repetition_returns_no_later_volume_of_the_same_name`, `test_repeated_attach_returns_no_later_attachment`.
