# STATUS-100: five wrong statuses of the management API (open)

- **Found by** an independent test of the management API, run by a model.
- **Cases.**
  1. Of concurrent copies of a snapshot's detach on several monitors, one can get 404. Each copy that finds no `detaching` stage assumes that no other has detached.
  2. Deleting a clone counts as a command on its origin's volume, so a destructive request there gets 412.
  3. Attaching a snapshot is no command on its volume, so a `DELETE` of it with an earlier sequence succeeds.
  4. With a paused holder a snapshot gets 409, stays pending, and its repetition gets 201.
  5. The repetition of a restore that joined an open job gets 404, because the job is looked up by the request's token.
- **State.** No fix has been tried.
- **Test.** `test_deletion_of_a_clone_is_no_change_of_its_origin`, an expected failure, shows the second.
