# DATA-133: a write that was sealed with one copy destroyed acknowledged blocks

- **Found by** an independent test of recorded histories, run by a model. A review of the journal refuted the
  [proof](bug-data-104-single-copy-on-full-replicas.md#a-proof-that-was-wrong) that no fix exists.
- **Symptom.** A is full, so B and C acknowledge a chunk. C stops, an overwrite reaches only B, and its gateway crashes. The next gateway reads another
  block. B's copy is damaged, and C returns intact. 52 of 64 damaged blocks then gave `EIO` for good.
- **Cause.** To reach a seal without C, A stored the overwrite as unknown, since C might have acknowledged it. A and B were then a majority of unknown
  copies, which C followed.
- **Fix.** A omits data only if the write is sealed, has a second copy, or is known to be acknowledged. Otherwise the seal waits for C or for space, also if C
  was given up.

## Narrowing the wait

| Option | Verdict |
|---|---|
| Only drop the clause | Every write that A has missed then waits, which is all of [HANG-4](bug-hang-4-full-replica.md) again. |
| The client tells A which refused writes were acknowledged | Chosen. It costs nothing unless a replica is full. One entry covers a chunk's earlier writes, so A's table is small. |
| The same in lease renewals | They are a second late, and a leader forgets them. |
| A commit record before the acknowledgement | It alone survives A's restart, but costs a second round trip and space on a full disk. |
| Read the chunk's other blocks by rewriting them | Chosen. The mechanism existed for a block without a good copy. |

A read rewrites only blocks that every replying member has. A would refuse any other, and that abandoned write would stop the rewrites of the whole chunk.

- **First attempt.** A dropped the reports of a generation that it had not heard of, although it admits the writes of the next one. HANG-4 was back for the first
  half second of an attachment, which an independent run of its script showed (`test_writes_that_a_full_replica_refuses_just_after_an_attach_stay_readable`).
  That run also showed that a merge which waits for C is repeated without a pause, and counts as copied data ([HANG-324](bug-hang-324-repeated-merge.md)).
- **Cost.** While C is absent and the client has crashed, the blocks that A lacks wait in each chunk with an unreported write: one that was in flight, one that A missed
  while it was down, or any if A has restarted since. In a clone, or under a pending snapshot, the whole chunk waits.
- **Tests.** `test_stray_write_beside_a_full_and_an_absent_replica_waits_and_loses_no_block`, `damage_stray_write_beside_absent_replica` with the mutation
  `r6_omit_beside_absent_member`, and `spec/omitted_data.pml`. HANG-4's test passes unchanged.
