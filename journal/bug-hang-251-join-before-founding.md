# HANG-251: under systemd, a hypervisor's join blocked until the cluster was founded

- **Found by** an independent test as a first-time operator, with systemd 252, run by a model.
- **Symptom.** In the order of deployment.md, hypervisors join before the first admin command. The join printed nothing, and failed after 300 s with the
  false advice to check the package.
- **Cause.** `systemctl enable --now` waits for a unit of `Type=notify`. The gateway reports readiness only after it has listed its volumes, which needs a founded cluster.
- **Fix.** The join lists the volumes as the gateway will. If that fails, it warns and starts the unit with `--no-block`.
- **Wrong at first.** It asked for the map, which the monitors also send before the founding.
- **Rejected.** Always passing `--no-block` would hide a failed start, and let the next attach precede the gateway. A gateway that reported readiness
  on an empty etcd would, after etcd was erased, let libvirt start guests whose sockets are missing.
- **Test.** `test_join_waits_for_the_gateway_only_in_a_founded_cluster`. A stub stands for `systemctl` there. `test_documented_deployment_serves_a_volume`
  follows the manual under systemd in a container, with the packaged units.
