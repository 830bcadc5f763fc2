# HANG-39: stalled volumes took all of a gateway's request memory

- **Found by** an independent test of the unreleased client and gateway, run by a model.
- **How it showed.** 13 volumes waited for a partition without a quorum, or for their rate limits. A 4 MiB
  read of another volume never started. No release had the bug.
- **Cause.** The pool lent all of its memory to requests that could not finish.
- **First fix.** The last 256 MiB were lent only to volumes without a loan. Enough stalled volumes still used that up, such as 128
  with requests of 4 MiB, or 9 more with requests of 32 MiB. Any fixed pool has such a number.
- **Fix.** A volume without a loan gets one request of any size, even beyond the pool's capacity.
- **Not chosen.** A reserve of 34 MiB per volume would be reached by ordinary small requests in an outage. Running a large NBD
  request in pieces within the 2 MiB would keep the old bound, but a simple reply cannot report an error after its first byte, and a
  restart passes whole payloads to the next gateway.
- **Test.** `MemoryAccountTest.ReserveAndOneChargeRemainWhenThePoolIsExhausted` and `test_large_read_proceeds_beside_many_rate_limited_volumes`.
- **Cost.** The worst case grows from 4 to 38 MiB per volume, if every volume has a stalled request of 32 MiB. The shared part falls
  from 1 GiB to 512 MiB.
