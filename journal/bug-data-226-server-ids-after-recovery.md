# DATA-226: a recovery issued server ids again

- **Found by** an independent test of operations, run by a model.
- **Symptom.** After a recovery from an outdated archive, two blank machines got the ids of two intact servers that had joined after the archive.
  Those were locked out, and the `accept-loss` that status advised reverted writes.
- **Cause.** A reservation took the lowest id without a record. The recovery skipped every counter but this one.
- **Fix.** Once a state has lost changes, reservations start at an id between 10,000 and 55,000 that follows from the recovery's random id.
  That needs no stored field, so it also protects a cluster that release 0.3.0 has recovered.
- **Rejected.** A constant gap above the highest record gives two recoveries from one archive the same ids, and overflows above an id that an operator chose.
- **Limit.** Ids have 16 bits. If two lost histories after outdated recoveries added k servers each, their ids overlap with a probability of about k/22,500.
  `cluster join --id` uses the id that it is given.
- **Test.** `OutdatedRecoveryTest.ServerIdsAreNotIssuedAgain`.
