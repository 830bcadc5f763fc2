# PROMISE-34: a repeated detach did nothing after its gateway's upgrade

- **Found by** an independent test of the fix of PROMISE-31, run by a model.
- **How it showed.** The repetition returned 200, and the volume stayed attached.
- **Cause.** An attachment of 0.1.0 has no export record. The upgrade added one with a new `first_session_id`, which looked
  like a later attachment.
- **Fix.** That record's `first_session_id` stays 0.
- **Test.** `test_repeated_detach_outlasts_an_upgrade_of_the_gateway`.
- **Cost.** None.
