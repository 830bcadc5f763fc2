# DATA-70: a repeated creation with `may_exist` returned a later volume

**Found by** an independent test of the fix of [DATA-59](bug-data-59-repetition-after-name-reuse.md), run by a model.

**Symptom.** After the name had been reused, the repetition got 201 with the later volume's id and address.

**Cause.** `may_exist` accepted any volume of that name and size, also in a repetition.

**Fix.** The first copy records its volume, as the other changes do.

**Cost.** One more commit and a few queries for such a request with a key.

**Test.** `test_repeated_creation_returns_no_later_volume`.
