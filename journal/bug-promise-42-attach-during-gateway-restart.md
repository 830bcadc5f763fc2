# PROMISE-42: an API attach was refused because of its own attachment

- **Found by** an independent test of the API's fixes, run by a model.
- **How it showed.** A gateway was killed near the end of a keyed attach. The request got the final error `in_use` in 28 of 70 runs.
- **Cause.** The restarted gateway restores the export, and then receives the command again.
- **Fix.** After `in_use`, a keyed attach checks as its repetition would whether the new attachment is its own. PROMISE-49 covers
  the command line and requests without a key.
- **Test.** `test_attach_outlasts_a_crash_of_its_gateway`.
- **Cost.** A few more queries for a refused attach.
