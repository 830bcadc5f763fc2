# HANG-245: `credential retire` locks out an idle libkobalt program (open)

- **Found by:** An independent test of the operator's procedures, run by a model.
- **Symptom:** A program holds a volume on a machine without a daemon, and makes no call during a rotation. `retire` succeeds without `--force`. The
  next write neither completes nor fails.
- **Cause, by reading:** `admin/key_rotation.cc` refuses for silent gateways, servers and monitors, but not for other holders. libkobalt reports only
  inside `kobalt_wait_completions`.
- **Fix:** None has been tried.
- **Test:** `test_retirement_spares_an_idle_libkobalt_holder`, an expected failure.
