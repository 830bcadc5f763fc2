# STATUS-63: a restore reported a volume that did not exist

- **Found by** an independent test of the catalog, run by a model.
- **Symptom.** A queued restore's volume was renamed. A second restore to the former name printed "Restored copy", and no volume had that name.
- **Cause.** A submission joined an open job by the name from that job's submission, and also a job of another target.
- **Fix.** It joins only the job of the volume that has the name now, with the same target and backup. A finished job has its volume's present name.
- **Cost.** None.
- **Test.** `test_restore_does_not_join_the_job_of_a_renamed_volume`.
