# PROMISE-22: an attached snapshot kept its old limits, and a flatten had none

- **Found by** an independent test of limits and bad input, run by a model.
- **How it showed.** `volume limit` exited with 0, and an attached snapshot of the volume was still read at the old rate.
  A flatten copied at full speed under any limit.
- **Cause.** New limits arrive with the renewal of a lease, and a snapshot has none. The flatten's copies bypassed the
  admission queue.
- **Fix.** A snapshot's client asks for the limits every 2 s. The flatten has an admission queue with the volume's limits.
  In the guest's queue, its four pieces of 256 KiB would delay a request by 16 s at the lowest limit.
- **Test.** `test_changed_limit_applies_to_an_attached_snapshot`, `test_bandwidth_limit_applies_to_a_flatten`.
- **Cost.** One query per attached snapshot every 2 s. A limited volume's flatten takes longer, and together with its
  guest it can use twice the limit.
