# HANG-244: `attach --migrate` accepts an incomplete import (open)

- **Found by:** An independent test of the catalog, run by a model.
- **Symptom:** A plain attach of a killed import's volume is refused. With `--migrate` it succeeds, the volume's requests never end, and health is
  `ok`.
- **Cause, by reading:** `monitor/catalog/sharing.cc` makes the gateway the holder without `check_no_import`. `imports.cc` then refuses every
  handover, which the client logs only at debug level.
- **Fix:** None has been tried.
- **Test:** `test_migrating_attach_refuses_an_incomplete_import`, an expected failure.
