# DATA-200: an acknowledged write reverted before an upgrade was finalized

- **Found by** a reading of the docs' caveats, and reproduced by an independent test, both run by a model.
- **Symptom.** On a cluster from 0.2.0, [DATA-40](bug-data-40-damaged-last-commit.md) stayed open for a day or more, without a finding. So did DATA-89.
- **Cause.** The marks of an unverified copy are new fields of the disk's record, so they were stored only after finalization.
- **Fix.** They are always stored, and a lost copy is always awaited. The gate was a wrong guess: 0.2.0 does not misread them.

| What 0.2.0 meets | Effect |
|---|---|
| The marks, and the settled revision | It keeps unknown fields, and has its own bug again. After another upgrade, an outdated mark only causes a merge, and the revision is still a lower bound. |
| A peer that reports `COPY_AWAITING` or `COPY_OFFLINE` | It counts any unknown state as an unusable source, so it refills no lost copy from it. |
| An operator's confirmation of a loss, in etcd | Its monitors ignore it, so the copies keep waiting. |

- **Cost.** The [wait for a dead server](../docs/reference/guarantees.md#waiting-for-a-dead-server) now exists during an upgrade too. A gateway of 0.2.0 does not shorten it, and
  a leader of 0.2.0 neither names nor ends it.
- **Tests.** `await_server_before_finalization` with the mutation `r10_verify_only_if_finalized`.
