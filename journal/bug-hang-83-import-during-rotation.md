# HANG-83: a key rotation locked out a running import

- **Found by** an independent test of the operator's commands, run by a model.
- **How it showed.** `credential retire` succeeded, and an import on another machine hung while it held its volume.
- **Cause.** Only daemons and libkobalt reported their key versions and received new keys.
- **Fix.** A command that uses volumes with an `admin` or `client` credential does so too, from its third second on.
  It leaves `credential list` 8 s after its last report.
- **Test.** `test_import_on_another_machine_outlasts_a_rotation`.
- **Cost.** `distribute` can wait for those 8 s. A command that starts less than 3 s before `retire` is not seen.
