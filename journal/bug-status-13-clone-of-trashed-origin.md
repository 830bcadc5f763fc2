# STATUS-13: `clone --may-exist` accepted a clone of another volume

**Found by** an independent test of backup, recovery and deployment, run by a model.

**Symptom.** `vm` was a clone of `template@base`. After `template` was trashed and created again with other data,
`volume clone template@base vm --may-exist` succeeded, and `vm` still held the old data. The API did the same.

**Cause.** `ensure_clone` compared only the origin's name. The trash frees a name that clones keep.

**Fix.** It also compares the origin's volume id. Within a volume the name suffices, because a snapshot with clones
cannot be deleted.

**Cost.** One more query if the clone exists.

**Test.** `test_may_exist_refuses_a_clone_of_a_trashed_volume_of_the_same_name` in `tests/cluster/test_api_retries.py`.
