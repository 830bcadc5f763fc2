# DATA-73: a repeated attach took another command's attachment for its own

- **Found by** an independent test of attachments and the API, run by a model.
- **How it showed.** A keyed attach got 503, and another request attached the volume to the same gateway. The repetition
  returned 200. If it was forced and the other request began a migration, the old holder could still write.
- **Cause.** Any attachment that was newer than the first copy counted as that copy's work.
- **Fix.** The export's record keeps a token of the command that made it. A repetition that finds another token gets 409, and
  so does a forced one that finds a standby and not its own token. A record has no token if its gateway runs 0.1.0 or crashed
  during the attach; a repetition then returns that gateway's address, as before.
- **Test.** `test_repeated_attach_does_not_claim_another_commands_attachment`. The finder's forced script expects 200 and a
  fence. It now gets 409, because a fence would end the later command's migration.
- **Cost.** 9 bytes in each export's record.
