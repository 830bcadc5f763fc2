# SEC-57: a removed disk kept its key slots if its server restarted before the key was destroyed

- **Found by** an independent review of the fix of DATA-231, run by a model.
- **Symptom.** A disk from `disk add` was removed while another server was down, and its own server restarted. `disk.key_destroyed` was logged, but both slots were intact, so the recovery key still opened the disk.
- **Cause.** After the restart the server did not know the path. The same held for a removed `--disk` that the operator had deleted from the command line.
- **Fix.** The path of a disk with a key stays in `DiskPaths.removed`. Before a server destroys one of its own keys, it reads the labels at those paths. It forgets a path afterwards, unless its command line has it.
- **Wrong guess.** It seemed to need a new stored field. Earlier releases ignore a removed path that their command line lacks.
- **Cost.** One more registration after the key's destruction. Until then, a `--disk` option with that path counts as removed.
- **Test.** `test_removed_disk_loses_its_key_slots_after_a_restart`.
