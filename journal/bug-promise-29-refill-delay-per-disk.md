# PROMISE-29: the 60 s before a refill were counted per server

**Found by** an independent test of the automatic refill, run by a model. One disk was absent for 56 s, and another of the same server for 10 s, with
an overlap of 2 s. The rows of the second shrank to two members, and it was formatted.

**Cause.** The start of the absence was stored by server id.

**Fix.** It is stored for each disk, and a refill waits for every offline disk of the server.

**Cost.** A flapping disk delays the refill of a dead one beside it, until `kobalt disk remove` names it. The rebuild delay is still counted per
server. It only starts moves to other servers, which keep three members.

**Test.** The scenario `overlap_short_disk_outages`.
