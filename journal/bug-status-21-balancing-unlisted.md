# STATUS-21: health was `degraded` without a listed problem

- **Found by:** An independent test, run by a model.
- **Symptom:** While a server moved partitions between its own disks, `kobalt status` showed `degraded` and no problem.
- **Cause:** Balancing counted as pending work, and no line of the status described it.
- **Fix:** The status counts the servers that balance, drain or remove disks. Of 815 statuses that were read while disks were
  added to two servers, 89 were `degraded`, and each of those had that line.
- **Test:** `StatusReportTest.DiskBalancingIsListedAsProblem`.
