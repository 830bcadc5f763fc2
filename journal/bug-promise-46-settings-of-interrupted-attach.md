# PROMISE-46: a repeated attach with vhost-user or TCP was refused because of its own attachment

- **Found by** an independent test of the clients, run by a model.
- **How it showed.** A gateway restarted after it had become the holder, and before it had opened the export. The repetition of the
  API request got the final error `in_use`.
- **Cause.** The record had no settings yet, so the restoration served NBD on the Unix socket, which differed from the request.
- **First fix.** An export that a restart opened was unclaimed, so that the next attach could take it. The mark was in memory,
  and a second restart or a lost reply erased it.
- **Fix.** The commit that makes the gateway a member records the settings and the command's token, so a restart completes the
  attach. That alone is not enough, because a repeated command line has a new token. The mark is therefore stored too: by the
  gateway for restarts, and in the catalog for reboots.
- **Tests.** `test_repeated_attach_outlasts_two_restarts`; `converge_on_attachment_records` with `attachment_omit_settings`.
