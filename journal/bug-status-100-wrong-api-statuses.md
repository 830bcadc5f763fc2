# STATUS-100: five wrong statuses of the management API

Found by an independent test of the management API, run by a model.

| Case | Cause | Result | Test |
|---|---|---|---|
| Of concurrent copies of a snapshot's detach on several monitors, one got 404. | Each copy that found no `detaching` stage assumed that no other had detached. | The leader marks a stage that is recorded twice, and a copy that finds nothing to detach then succeeds. | `test_concurrent_copies_of_a_snapshot_detach_succeed` |
| Deleting a clone gave 412 to a request on its origin. | Every such deletion counted as a command on the origin. | Only that of a snapshot's last clone does. That one must: a deletion of the snapshot that was refused would otherwise succeed through a late copy. The expected failure had asked for exactly that, and was replaced. | `test_only_the_last_clone_is_a_change_of_its_origin` |
| A `DELETE` of a snapshot with a sequence from before its attach succeeded. | The manual's "attaches" meant those of the volume. | No change. An attach never prevents a snapshot's deletion (promise 25), so no refused request can succeed late. Counting it would fail requests on an image whenever a guest attaches one of its snapshots. The manual says so now. | |
| With a paused holder a snapshot got 409, stayed pending, and its repetition got 201. | The command line's error was passed on as final. | With a key it is 503, with the same message. | `test_snapshot_that_awaits_its_holder_is_not_refused` |
| The repetition of a restore that joined an open job got 404. | The job was looked up by the request's token. | The leader records which job the request has joined. | `RepeatedRestoreReturnsTheJobThatItHasJoined` |
