# PROMISE-43: two API attaches of one volume both succeeded

- **Found by** an independent test of the fix of PROMISE-42, run by a model.
- **How it showed.** Callers with different keys attached a volume to one gateway while it crashed. For 3 of 485 volumes, two got 200.
- **Cause.** The crash left the export's record without a token, and each repetition took that attachment for its own.
- **Fix.** The first attach that follows stores its token. A repetition reads the token again after its attach, and gets 409 if
  it is another's.
- **Test.** `test_one_repetition_gets_an_attachment_without_a_token`.
- **Cost.** One more query for such a repetition.
