# DATA-215: a concurrent `target add` locked another cluster out

Found by an independent test of backups, run by a model.

**Symptom.** A delayed PUT of `repository` replaced the key check of a target that had a backup by then. Its key was refused.

**Cause.** The descriptor was put unconditionally.

**Fix.** It is put with `If-None-Match: *`, or in a directory under `flock`. That alone is not enough: [Garage ignores the header](backups.md), and a server
that answers 501 gets a plain PUT. So a key is also accepted if it decrypts a manifest, which opens the targets that 0.3.0 has locked.
Two commands could replace each other's new key file in the same way, and now create it under `flock`; no test reaches that.

**Cost.** A wrong key costs a listing and up to 100 reads before its refusal.

**Test.** `test_late_initialization_does_not_lock_out_a_key`, with both kinds of servers.
