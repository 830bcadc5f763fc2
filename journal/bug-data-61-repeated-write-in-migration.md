# DATA-61: a gateway's restart repeated an NBD write over one of a migration's other side

- **Found by** an independent test of the clients, run by a model. No release had the bug.
- **How it showed.** The source's write waited for a quorum when its gateway got `SIGTERM`. The destination overwrote one
  of its blocks. The next gateway repeated the write, and the block reverted.
- **Cause.** A connection that passes to the next gateway brought its unanswered writes as new input, so the check for
  interrupted writes did not apply.
- **Fix.** It also brings the generation in which the oldest of them may have started. They fail if another gateway has become
  the writer since.
- **Test.** `test_restart_repeats_no_write_over_one_of_the_other_side`.
- **Cost.** In that case a write that had not started fails too, and so do the connection's requests that wait with it.
