# STATUS-28: status reported a problem just after a change of the leader (an error of the test)

- **Found by** the simulator: `replace_leader_quietly` failed in 3 of the 3,000 seeds from 7000000.
- **Cause.** The status was correct. In all three runs its only problem was a server that balanced its disks, which makes health
  `degraded` under any leader. The scenario crashed the leader of a new cluster before the servers' first balancing had ended.
- **Fix.** The scenario waits for that before the crash. Its assertion is unchanged, and its message now lists the problems.
