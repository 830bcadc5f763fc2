# HANG-89: a rotation with an outdated authority destroyed working credentials

- **Found by** an independent test of credentials, run by a model.
- **How it showed.** With `authority.key` restored from before a rotation, `credential rotate` replaced the machine's
  credentials with invalid ones.
- **Cause.** Nothing compared the authority with the credentials that it replaced.
- **Fix.** Loading the authority fails if one of the machine's credentials has a later key version. `rotate` asks for a new
  backup.
- **Test.** `test_outdated_authority_is_refused`.
- **Cost.** None.
