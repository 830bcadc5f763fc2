# DATA-216: a deleted policy still deleted backups

Found by an independent test of backups, run by a model.

**Symptom.** `policy delete` printed "Its backups remain", and a job that was running then applied the retention.

**Cause.** The job used its own copy of `keep_count`.

**Fix.** A job asks the leader for each expiry, and the leader refuses it unless the policy still exists. The deletion of a policy waits for the expiries that
were granted before. Grants are part of the lease, so a new leader does not know those of the few requests in flight.

| Option | Problem |
|---|---|
| Cancel the policy's jobs | It discards a long upload, and a job learns of it up to 1 s later. |
| Store a `keep_count` of 0 in them | A worker of 0.3.0 would then delete every backup. |
| Refuse the deletion during an expiry | A policy of 60,000 volumes is never without one. |

**Cost.** Two more requests to the leader per expiry, without a commit.

**Tests.** `test_running_job_of_a_deleted_policy_deletes_nothing` and `test_policy_deletion_and_restore_follow_an_expiry_that_has_begun`.
