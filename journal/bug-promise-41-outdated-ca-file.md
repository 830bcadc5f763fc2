# PROMISE-41: the documented step for strict TLS clients did not work

- **Found by** an independent test of the fix of PROMISE-35, run by a model.
- **How it showed.** After an upgrade and a key rotation, a new copy of `ca_file` still had the authority of 0.1.0.
- **Cause.** Only `kobalt token create` writes that file, and the manual did not say so.
- **Fix.** The manual names the command, with which the finder's control run passed. No code changed, so there is no test.
