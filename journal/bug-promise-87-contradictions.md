# PROMISE-87: contradictions in the manual, and dropped limits

- **Found by** a comparison of every page with the brief and with the others, and a design review, both run by models.
- **Between pages.** In each case the more specific page matched the code, so the general one now states the exception: the guarantees on the
  fault model's boundary, on waits for an operator, on restarts without monitors, on backups and rate limits, on shared racks and on wall clocks;
  the operations page on outdated recoveries, `--previous-machine-is-off` and the errors of a full cluster; and single sentences on GPTs, on `DELETE`,
  on a volume's own snapshots, on the commit quorum, on migrating kernel devices and on a gateway's 3.75 s.
- **With the brief.** The README's limits give each departure with its reason. The sizing page computed with 200 MB/s, which no run reached at half of the peak; it now uses the measured 120.
- **Dropped limits.** The benchmarks still checked all but the API's 40 ms, which `bench/management_api` now marks. The pages state them again.
  One recorded run of creations missed that limit, with 43 ms.
- **Fallbacks for 0.1.0.** Two remained, for `kInspectChunk` and `kDescribeMonitor`. Such a peer is refused at the negotiation, so they were deleted.
