# HANG-255: a key store that failed during a conversion left the disk offline

- **Found by** a review of the journal's caveats, run by a model.
- **Symptom.** A disk was drained and erased for its encryption. If the key store failed meanwhile, the disk could not be formatted until the store was repaired.
- **Cause.** The key was created at the format, hours after the monitors had last checked the store.
- **Fix.** The server saves the key when the drain begins, and keeps the disk in use until that has succeeded. The format needs no write to the store.
- **Cost.** A restart during the conversion leaves an unused key in the store.
- **Not covered.** A store that cannot be read any more, or a restart after the store has failed. The disk then waits, because nothing shows that its key would outlast the process.
- **Test.** The scenario `convert_disk_while_key_store_fails`.
