# CI-7: the simulator's operator hid needless waits

- **Found by.** A review of the checks, run by a model.
- **Symptom.** HANG-227, HANG-228 and HANG-229 passed the simulator, so promise 13 was not checked.
- **Cause.** The simulated operator ran every data-loss command that status printed. The checker of stalls asked the server whether a copy votes, and excused the wait if it did not.
- **Fix.** `WaitJudge` derives from the injected faults which copies may be unverified, and for which volumes. The operator confirms a loss only if the judge knows a cause,
  and fails the run if status asks for 20 s without one.
- **A wrong plan.** The judge was first meant to run only before the operator's command. That needs a destroyed server in the same run. A check of every copy every 50 ms
  sees the needless mark itself, also when all members are up and it ends by itself.
- **What it found.** Before the fixes, on e538380a with only the judge added, 10 of the first 500 seeds of `random` failed:

  | Seeds | Violation | Bug |
  |---|---|---|
  | 480 | A copy is unverified although it has settled since the last power loss. | HANG-227 |
  | 3, 9, 158, 200, 214, 253, 310, 456, 483 | A volume waits although its holder has run since before the power loss. | HANG-228 in 3, 158 and 200, which fail again with `r10_snapshot_ends_verification`. Seed 9 has no snapshot, and a second power loss, as in HANG-227. The others were not examined. |

- **Limits.** It passes over servers with a silently damaged disk, and counts each loss of power as a crash. Directed scenarios cover the clean shutdowns and the detached volumes.
  For a torn write it requires only that the server has had a fault since the copy last settled.
- **Tests.** The mutations `r10_keep_marks_of_left_copies` and `r10_snapshot_ends_verification` restore the two bugs.
