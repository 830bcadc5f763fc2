# PROMISE-125: a killed worker's partial pin kept a template for good

- **Found by** `test_random_history_restores_every_backup`, in one CI run.
- **Cause.** A directory target writes a pin under a temporary name first. A worker that was killed before the rename left that file, which counted as a pin.
- **Fix.** The release of a template deletes such files if no complete pin is left. A running writer then writes its pin again, and checks the template afterwards.
- **Test.** `test_partial_pin_of_a_killed_worker_keeps_no_template`.
