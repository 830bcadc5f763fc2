# HANG-244: `attach --migrate` accepted an incomplete import

- **Found by:** An independent test of the catalog, run by a model.
- **Symptom:** A plain attach of a killed import's volume is refused. With `--migrate` it succeeds, the volume's requests never end, and health is
  `ok`.
- **Cause:** A join made the gateway a member without the checks of an attach, which then refused each of its handovers.
- **Fix:** A join refuses an incomplete import, and an unverified volume, which had the same gap.
- **Test:** `test_killed_raw_import_leaves_no_usable_volume`.
