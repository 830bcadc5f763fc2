# CI-20: a random fault could need a recovery that the simulator cannot run

- **Found by** the simulator: `random` failed at seed 814 of one build.
- **Symptom.** Two wiped servers ended the commit quorum of a cluster that still had the formats of 0.2.0, and the override was refused.
- **Cause.** That refusal is documented: the operator goes back to 0.2.0 and accepts the loss there (HANG-253, open). A simulated process of 0.2.0 runs today's code, so
  the simulated operator cannot follow it. The failing seed moves with any change of a message.
- **Change.** The fault is left out where it would end the quorum on those formats. A second reader found that justified, and slightly wider than the refusal, which spares a leader that has had a quorum.
  It still runs on those formats whenever the quorum survives, and on later formats always.
  `test_majority_that_is_lost_before_finalization_is_given_up_by_the_previous_release` runs the case on the real programs.
- **A related case.** At seed 1674 of a later build, `random` required a gateway's export to survive that override. Under a leader that has never had a quorum, the override
  fences every attachment, as documented. The scenario now attaches again, but only if the leader gave that warning. A second reader found the old expectation wrong,
  and a first version too wide, which excused any override.
