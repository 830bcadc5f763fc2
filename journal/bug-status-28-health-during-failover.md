# STATUS-28: status can report a problem just after a change of the leader (open)

- **Found by** the simulator: seed 7000046 of `replace_leader_quietly`, one of 1,000. It was not repeated on the real programs.
- **Cause.** Not found, and no fix was tried. In that run a server moves a partition between its disks while no monitor leads.
- **Test.** `test_scenario_keeps_its_limit`, an expected failure.
