# HANG-245: `credential retire` locked out an idle libkobalt program

- **Found by:** An independent test of the operator's procedures, run by a model.
- **Symptom:** A program holds a volume on a machine without a daemon, and makes no call during a rotation. `retire` succeeds without `--force`. The
  next write neither completes nor fails.
- **Cause:** `retire` refused for silent gateways, servers and monitors, but not for other holders. libkobalt reports only inside
  `kobalt_wait_completions`.
- **Fix:** It checks the holder of every attached volume. That must have reported the new version, or share its credential file with a process that
  has. This also covers an import that is too young to have reported.
- **Rejected:** A reporting thread in libkobalt. It would not help a stopped process, and the library promises to run on its caller's thread.
- **Open:** The monitors record no reader of a snapshot, so an idle program or a young export that only reads one is still not seen.
- **Cost:** `retire` lists all volumes. The volume of a killed program must be detached first, as that of a dead gateway.
- **Test:** `test_retirement_spares_an_idle_libkobalt_holder`.
