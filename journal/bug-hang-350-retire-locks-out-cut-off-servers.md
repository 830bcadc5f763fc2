# HANG-350: `credential retire` locked out servers that were cut off from the monitors

- **Found by** an independent test of deployments under systemd, run by a model.
- **Symptom.** Two of five servers could not reach the monitors during a rotation. `retire` succeeded without `--force`, and the guests stalled until an operator visited both.
- **Cause.** A silent server or monitor only caused a warning, and a new leader did not know it at all.
- **Fix.** `retire` compares the reports with the map's servers and the configured monitors, and refuses unless each has the new key. A replaced server without a partition is exempt.
- **Cost.** A rotation with a server or a monitor down needs `--force`.
- **Test.** `test_silent_retirement.py`.
