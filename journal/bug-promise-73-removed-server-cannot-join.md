# PROMISE-73: a removed server's machine cannot join again (open)

- **Found by:** An independent test as a first-time operator, run by a model.
- **Symptom:** After `server remove` and `disk erase`, the join fails because the removed server's service uses its address and disks. Neither the
  message nor the manual names the remedy.
- **Cause, by reading:** Nothing deletes a removed server's service file, and `check_argument_unused` in `deploy/service.cc` counts every file.
- **Fix:** None has been tried.
- **Test:** `test_machine_of_a_removed_server_joins_again`, an expected failure.
