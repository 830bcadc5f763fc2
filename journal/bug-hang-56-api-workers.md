# HANG-56: repetitions of one request blocked the API

**Found by** an independent test of guards and bad input, run by a model.

**Symptom.** 64 repetitions of a flatten that waited for a stalled partition left every later request without a
response.

**Cause.** Each kept its worker after its caller had left, and only a free worker checked the queue's limit of 3 s.

**Fix.** A wait for another holder ends when the connection closes. A timer refuses the requests that have been queued
for 3 s.

**Cost.** None. A flatten for which the monitor itself holds the volume keeps its one worker, so that a repetition does
not restart it.

**Test.** `test_waiting_requests_do_not_block_the_api`.
