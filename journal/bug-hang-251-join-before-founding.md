# HANG-251: under systemd, a hypervisor's join blocks until the cluster is founded (open)

- **Found by:** An independent test as a first-time operator, with systemd 252, run by a model.
- **Symptom:** In the order of deployment.md, hypervisors join before the first admin command. The join prints nothing, and fails after 300 s with the
  false advice to check the package.
- **Cause, by reading:** `deploy/service.cc` waits for a unit of `Type=notify`. `gateway/main.cc` reports readiness only after it has listed its
  volumes, which needs a founded cluster.
- **Fix:** None has been tried.
- **Test:** `test_hypervisor_joins_under_systemd_before_the_first_admin_command`, an expected failure. A stub stands for `systemctl`; no test starts
  systemd.
