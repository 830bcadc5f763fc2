# HANG-351: a refused spare disk stopped its whole server at the next start

- **Found by** an independent test of deployments under systemd, run by a model.
- **Symptom.** A used disk of another server replaced a dead one. The server refused it and served, but after a restart it exited again and again, although its other disk was intact.
- **Cause.** Any `--disk` with another server's label, or with a partition table beside its own, failed the start.
- **Fix.** That fails the start only if the server has no other disk of its own. Two copies of one disk still do, because the older one may have opened first.
- **Test.** `test_server_starts_beside_a_disk_of_another_server`.
